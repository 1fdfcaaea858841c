#pragma once

#include "base/metrics_sink.h"
#include "manager/state/cluster_state.h"

namespace twinblock::manager {

void collect_cluster_metrics(const ClusterState& state, const pb::ClusterStatus& status, MetricsSink& sink);

}  // namespace twinblock::manager
