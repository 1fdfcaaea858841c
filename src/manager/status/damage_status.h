#pragma once

#include "manager/status/problem_list.h"

namespace twinblock::manager {

// Adds the blocks that are marked as lost (R5), and the drives with mass corruption.
void add_damage_problems(const ClusterState& state, ProblemList& problems);
// The volumes of the lost, torn and damaged ranges that the targets report.
std::set<VolumeId> list_volumes_with_unreadable_blocks(const ClusterState& state);

}  // namespace twinblock::manager
