// M5. A drive that a forced recovery missed can return with a group that has continued without it. The leader
// treats its shard as absent, so neither side replaces the other, and all other groups keep their leader.
#pragma once

#include "manager/state/cluster_state.h"

namespace twinblock::manager {

// Returns whether the shard has a diverged group, and lists it in state.diverged_shards if so.
bool detect_diverged_shard(ClusterState& state, SessionId id, const std::string& target_name,
                           const pb::RegisterShard& registration, bool proves_stale_metadata);

// Fails if a diverged shard may have later writes of the volume.
Status check_no_unknown_branch(const Volume& volume);
// An operator gives up those writes.
void discard_unknown_branches(ClusterState& state);

}  // namespace twinblock::manager
