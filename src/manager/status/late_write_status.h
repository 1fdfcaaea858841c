#pragma once

#include "manager/status/problem_list.h"

namespace twinblock::manager {

// See groups/late_writes.h.
void add_late_writes(const ClusterState& state, ProblemList& problems);

}  // namespace twinblock::manager
