// Decides the next step of a write that could not be appended at once.
#pragma once

#include <cstdint>

namespace twinblock::store {

// Of the store, for the pieces that the write is about to append.
struct AdmissionFacts {
  bool has_capacity = true;          // For the blocks that are not known to be overwrites.
  bool has_discard_capacity = true;  // For the discards that are not known to replace an extent.
  bool has_version_capacity = true;
  bool has_commit_share = true;  // False only for copy traffic.
  bool has_free_space = true;
  // If so, a checkpoint would not show more capacity.
  bool is_block_count_exact = false;
  bool is_extent_count_exact = false;
  bool is_capacity_held_by_versions = false;
};

constexpr bool has_all_capacity(const AdmissionFacts& facts) {
  return facts.has_capacity && facts.has_discard_capacity;
}

// The steps that a write takes at most once.
struct AdmissionProgress {
  bool are_overwrites_known = false;
  bool are_discards_classified = false;
  bool has_awaited_checkpoint = false;
  bool has_awaited_commit = false;
  bool has_awaited_settled_capacity = false;
};

enum class AdmissionStep : uint8_t {
  kAppend,
  kFindOverwrites,
  kClassifyDiscards,
  kAwaitCheckpoint,
  kAwaitSettles,
  kAwaitSettledCapacity,
  kAwaitCommit,
  kAwaitFreeSpace,
  kRefuseData,
  kRefuseDiscard,
};

constexpr AdmissionStep decide_admission(const AdmissionFacts& facts, const AdmissionProgress& progress) {
  using enum AdmissionStep;
  if (!facts.has_capacity) {
    if (!progress.are_overwrites_known) return kFindOverwrites;
    if (!progress.has_awaited_checkpoint && !facts.is_block_count_exact) return kAwaitCheckpoint;
    return facts.is_capacity_held_by_versions && !progress.has_awaited_settled_capacity
               ? kAwaitSettledCapacity
               : kRefuseData;
  }
  if (!facts.has_discard_capacity) {
    if (!progress.are_discards_classified) return kClassifyDiscards;
    return progress.has_awaited_checkpoint || facts.is_extent_count_exact ? kRefuseDiscard : kAwaitCheckpoint;
  }
  if (!facts.has_version_capacity) return kAwaitSettles;
  if (!facts.has_commit_share && !progress.has_awaited_commit) return kAwaitCommit;
  return facts.has_free_space ? kAppend : kAwaitFreeSpace;
}

}  // namespace twinblock::store
