#pragma once

#include <filesystem>

#include "sim/seed_runner.h"

namespace twinblock::sim {

// Returns whether seeds reach every mark_coverage() call under `source_directory`, apart from a fixed list of
// unreachable ones. It runs further seeds for each mark that `counters` lacks, so the result does not depend
// on how many seeds have run before.
bool check_coverage(const std::filesystem::path& source_directory, Counters counters, RunnerOptions options);

}  // namespace twinblock::sim
