// M6. An operator's confirmation of a drive may be false, so it proves nothing about a member that took no
// part in the next epoch. That member may have the only copy of later writes, and is kept as a diverged
// replica.
#pragma once

#include "manager/state/cluster_state.h"

namespace twinblock::manager {

// Lists the active epoch in `next` if only a confirmation says that its replicas have that epoch's writes.
void add_unverified_epochs(const Group& group, pb::GroupRecord& next);
// Call before `next` becomes active. A silent or hung member can return without another registration.
void mark_absent_members_diverged(ClusterState& state, Group& group, const pb::GroupRecord& next);

}  // namespace twinblock::manager
