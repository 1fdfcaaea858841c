// R9. A move between two drives of one target, for a cluster in which every target has a copy of the group.
//
// A serving epoch names one drive of each target, so the source leaves in the epoch that adds the
// destination. As after an eviction, it keeps its data until the copy is complete, and the two together
// replace a mirror that is lost meanwhile.
#pragma once

#include "manager/state/cluster_state.h"

namespace twinblock::manager {

// False if another target could take the replica, or the mirrors of `source` may lack one of its blocks.
bool may_move_locally(const ClusterState& state, const Group& group, const Drive& source);
// Whether `source` has left the group, and another drive of its target is copying.
bool is_moving_locally(const Group& group, const Drive& source);

}  // namespace twinblock::manager
