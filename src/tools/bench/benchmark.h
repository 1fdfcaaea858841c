#pragma once

#include <functional>

#include "config/cluster_config.h"
#include "tools/bench/report.h"

namespace twinblock::bench {

using IntervalCallback = std::function<void(const Report&)>;

// Creates the volumes, runs the load, reads everything back, compares the copies and deletes the volumes.
// IO errors and wrong data are in the report. Forks, so the process must have one thread and no event loop.
Result<Report> run_benchmark(const ClusterConfig& config, const WorkloadPlan& plan,
                             const IntervalCallback& on_interval);

}  // namespace twinblock::bench
