// Whether load explains a latency. An eviction would only move that load, and add a copy to it.
#pragma once

#include "manager/state/cluster_state.h"

namespace twinblock::manager {

// Whether the thread of the shard has almost no idle time.
bool is_shard_saturated(const Shard& shard);
// Its thread is saturated, or it has heavy traffic and more than any shard of another target.
bool is_shard_busy(const ClusterState& state, const Shard& shard);
// It has heavy traffic, and more than any drive of another target.
bool has_most_traffic(const ClusterState& state, const Drive& drive);
// The same, or its traffic would also saturate the drive of another target that has the most.
bool is_drive_busy(const ClusterState& state, const Drive& drive);

}  // namespace twinblock::manager
