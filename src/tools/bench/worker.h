#pragma once

#include "config/cluster_config.h"
#include "tools/bench/shared_state.h"

namespace twinblock::bench {

// The body of a worker process: one event loop with every node whose index is `worker_index` modulo the
// number of workers. Runs the phases that the coordinator requests, and reports through `shared`.
void run_worker(const ClusterConfig& config, const WorkloadPlan& plan, SharedState& shared,
                size_t worker_index);

}  // namespace twinblock::bench
