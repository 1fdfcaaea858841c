#pragma once

#include "sim/run_context.h"

namespace twinblock::sim {

struct RunResult {
  std::optional<Violation> violation;
  Counters counters;
  uint64_t execution_hash = 0;
};

// Starts a cluster, injects faults under load, lets it heal, and checks the guarantees.
RunResult run_seed(uint64_t seed, const RunOptions& options);

}  // namespace twinblock::sim
