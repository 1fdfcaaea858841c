#pragma once

#include "manager/status/observations.h"
#include "manager/status/problem_list.h"

namespace twinblock::manager {

void add_node_problems(const ClusterState& state, const Observations& observations, ProblemList& problems);
// Until a target with data registers, only an attached node shows that empty metadata is not that of a new
// cluster.
std::optional<pb::Problem> find_lost_metadata_problem(const ClusterState& state);

}  // namespace twinblock::manager
