#pragma once

#include "sim/run_context.h"

namespace twinblock::sim {

struct RunnerOptions {
  uint64_t first_seed = kFirstSeedOfVersion2;
  uint64_t seed_count = UINT64_MAX;
  double duration_seconds = 0;  // 0 is unlimited.
  size_t job_count = 1;
  size_t max_failure_count = 1;
  bool prints_failures = true;
};

struct RunnerReport {
  uint64_t seed_count = 0;
  double elapsed_seconds = 0;
  std::map<uint64_t, std::string> failures;  // The name of the check, by seed.
  Counters counters;
};

// Runs consecutive seeds in child processes, so that a crash or an endless loop is attributed to its seed.
RunnerReport run_seeds(const RunnerOptions& runner_options, const RunOptions& run_options);

}  // namespace twinblock::sim
