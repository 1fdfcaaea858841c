#pragma once

#include "base/metrics_sink.h"
#include "manager/state/cluster_state.h"

namespace twinblock::manager {

void collect_cluster_metrics(const ClusterState& state, const pb::ClusterStatus& status, MetricsSink& sink);
// The names start with "twinblock_" and `subject`.
void collect_load_metrics(std::string_view subject, const MetricsSink::Labels& labels, const pb::Load& load,
                          MetricsSink& sink);

}  // namespace twinblock::manager
