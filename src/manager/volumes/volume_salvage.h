#pragma once

#include "manager/command_log.h"
#include "manager/state/cluster_state.h"

namespace twinblock::manager {

// Salvages those of `volume_groups` that have no complete copy, and yields them. A command applies to the
// epochs in which it found the groups, and not to a later outage.
Task<Result<std::vector<Group*>>> salvage_groups(ClusterState& state, std::vector<Group*> volume_groups,
                                                 pb::SalvageVolume request, CommandExecution execution);

// An operator discards or restores each of `reply.lost_ranges`, so none may include an intact block. Lists
// the volumes of the removed ranges in `reply.unlisted_volume_names`.
void remove_covering_ranges(ClusterState& state, pb::AdminReply& reply);

}  // namespace twinblock::manager
