#pragma once

#include <optional>

#include "manager/groups/placement.h"
#include "manager/state/cluster_state.h"

namespace twinblock::manager {

// Returns the record that the group should have, numbered group.stored->last_epoch + 1 (E2 to E5, R5), or
// nothing if it has to wait for a replica. The record may describe the same replicas as the active one.
// Changes nothing.
std::optional<pb::GroupRecord> plan_epoch(const Group& group, ClusterState& state, Placement& placement);

}  // namespace twinblock::manager
