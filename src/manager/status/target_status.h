#pragma once

#include "manager/status/observations.h"
#include "manager/status/problem_list.h"

namespace twinblock::manager {

TargetState get_target_state(const Target& target, TimePoint now);

// Adds the targets and drives, their problems, and the totals of their space and requests.
void add_targets(const ClusterState& state, const Observations& observations, pb::ClusterStatus& status,
                 ProblemList& problems);

}  // namespace twinblock::manager
