#pragma once

#include "tools/history/constraints.h"

namespace twinblock::history {

enum class Verdict : uint8_t {
  kOk,         // An order that satisfies every constraint was constructed.
  kUndecided,  // The search reached its limit.
  kViolation,  // No such order exists.
};

struct SearchResult {
  Verdict verdict = Verdict::kUndecided;
  const Operation* blocked_operation = nullptr;  // Unless kOk: the operation that no explored order includes.
};

struct SearchOptions {
  uint64_t backtrack_limit = 0;  // The search gives up after so many backtracks without progress.
  bool tries_failed_writes_first = false;
  bool is_greedy =
      false;  // Reconsiders only choices that involve discards and failed writes; cannot prove a violation.
  bool tries_earliest_deadline_first = false;  // Suits many writes that waited for one lock.
};

SearchResult search_order(const BlockConstraints& constraints, const SearchOptions& options);

}  // namespace twinblock::history
