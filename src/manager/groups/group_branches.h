// M5. An operator can make a group continue without drives that may know later epochs. Their epochs and those
// of the group are then unordered, so each record lists the points at which that happened.
#pragma once

#include "manager/state/cluster_state.h"

namespace twinblock::manager {

// Gives `next` the branches of the active record, and a new one if it is due.
void add_branches(ClusterState& state, const Group& group, pb::GroupRecord& next);

// Whether `other` has continued beyond the parent of a branch of `record`, and not on that branch.
bool has_diverging_branch(const pb::GroupRecord& record, const pb::GroupRecord& other);

}  // namespace twinblock::manager
