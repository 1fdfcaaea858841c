// Whether load explains a latency. An eviction would only move that load, and add a copy to it.
#pragma once

#include "manager/state/cluster_state.h"

namespace twinblock::manager {

// Whether the thread of the shard has almost no idle time.
bool is_shard_saturated(const Shard& shard);
// Its thread is saturated, or it has heavy traffic and more than any shard of another target.
bool is_shard_busy(const ClusterState& state, const Shard& shard);
// Those whose link bulk IO may fill: it is a quarter of their traffic, and no other link carries much more.
std::vector<const Target*> list_bulk_io_targets(const ClusterState& state);
// It has heavy traffic, and more than any drive of another target.
bool has_most_traffic(const ClusterState& state, const Drive& drive);
// The same, or its traffic would also saturate the drive of another target that has the most.
bool is_drive_busy(const ClusterState& state, const Drive& drive);

}  // namespace twinblock::manager
