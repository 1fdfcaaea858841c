#pragma once

#include "manager/status/observations.h"
#include "manager/status/problem_list.h"

namespace twinblock::manager {

void add_node_problems(const ClusterState& state, const Observations& observations, ProblemList& problems);

}  // namespace twinblock::manager
