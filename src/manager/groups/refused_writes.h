// R3: the holders of writes that a full replica refuses rejoin in one epoch, which drops those writes (E5).
#pragma once

#include "manager/state/cluster_state.h"

namespace twinblock::manager {

// Starts that epoch once each holder that `request` of `requester` lists has sent a request too.
void handle_refused_writes(ClusterState& state, Group& group, ReplicaAssignment& requester,
                           const pb::EpochRequest& request);
// While this holds, no fence may start. A salvage without the full replica could not keep the hidden versions
// after one (R11).
bool is_dropping_refused_writes(const Group& group, TimePoint now);

}  // namespace twinblock::manager
