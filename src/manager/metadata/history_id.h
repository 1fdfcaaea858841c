#pragma once

#include <cstdint>

#include "base/random.h"

namespace twinblock::manager {

// Managers that have lost their metadata and meet only blank targets start a second history, which issues the
// same volume and group ids again. Its random id is the upper half of each term id, so drives store it too.
// 0 stands for feature level 1.
constexpr uint32_t get_history_id(uint64_t term_id) { return term_id >> 32; }

constexpr bool is_other_history(uint64_t term_id, uint32_t history_id) {
  return get_history_id(term_id) != 0 && get_history_id(term_id) != history_id;
}

inline uint32_t generate_history_id(Random& random) { return static_cast<uint32_t>(random()) | 1; }

inline uint64_t generate_term_id(uint32_t history_id, Random& random) {
  return uint64_t{history_id} << 32 | static_cast<uint32_t>(random()) | 1;
}

}  // namespace twinblock::manager
