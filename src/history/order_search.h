#pragma once

#include "history/constraints.h"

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

// Searches for a linearization. Gives up after `backtrack_limit` backtracks without progress.
SearchResult search_order(const BlockConstraints& constraints, uint64_t backtrack_limit);

}  // namespace twinblock::history
