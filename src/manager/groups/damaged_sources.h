// C5: a client that finds a replica restored relies on its merge with another one. That source may have kept
// its commits but not their content, so the group record says from which commit on it was damaged.
#pragma once

#include "manager/state/cluster_state.h"

namespace twinblock::manager {

void register_torn_commits(ClusterState& state, const Drive& drive, const pb::DriveInventory& inventory);
void record_disproved_writes(ClusterState& state, Group& group, const pb::CopyComplete& completion);
// Adds the damage that was reported in the active epoch to the merge sources of `next`.
void mark_damaged_sources(const Group& group, pb::GroupRecord& next);

}  // namespace twinblock::manager
