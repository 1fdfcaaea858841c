// L9: a new epoch takes the block locks of a node that has stopped, which stays attached.
#pragma once

#include "manager/state/cluster_state.h"

namespace twinblock::manager {

// Acts on the holders that a replica on `shard` reports.
void revoke_stalled_locks(ClusterState& state, const Shard& shard, const pb::ShardHeartbeat& heartbeat);
// For an attachment whose session has closed. Its replicas may have reported the exit of its node first.
void revoke_reported_locks(ClusterState& state, const Attachment& attachment);
bool has_lock_revocation_since(const Attachment& attachment, TimePoint time);
bool has_running_replica(const Group& group, const Shard& shard);

}  // namespace twinblock::manager
