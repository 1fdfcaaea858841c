#pragma once

#include <string>

#include "base/metrics_sink.h"
#include "manager/state/cluster_state.h"

namespace twinblock::manager {

std::string get_health_name(Health health);

// Takes time in proportion to the drives and the groups that are not whole. Leaves pending_move_count unset.
pb::ClusterStatus build_cluster_status(const ClusterState& state);
// The fields of a health query. Its time does not depend on the drives and volumes while any target runs.
pb::ClusterStatus build_health_summary(const ClusterState& state);

void collect_cluster_metrics(const ClusterState& state, MetricsSink& sink);

}  // namespace twinblock::manager
