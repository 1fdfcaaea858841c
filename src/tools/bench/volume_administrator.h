#pragma once

#include "client/verification/volume_verifier.h"
#include "config/cluster_config.h"
#include "tools/bench/workload_plan.h"

// The administrative steps of a benchmark. Each runs an event loop of its own, so none exists during a fork.
namespace twinblock::bench {

// Returns the number of connections that one node can open.
Result<size_t> create_volumes(const ClusterConfig& config, const WorkloadPlan& plan);
// Waits until every copy is in sync, and returns the sums of the block counts.
Result<VerificationReport> compare_copies(const ClusterConfig& config, const WorkloadPlan& plan);
// Skips missing volumes, and fences the attachments that a failed worker left.
Status delete_volumes(const ClusterConfig& config, const WorkloadPlan& plan);

}  // namespace twinblock::bench
