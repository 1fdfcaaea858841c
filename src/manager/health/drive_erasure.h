// The manager's side of the erasure of drained drives; see target/target_drive_erasure.cpp. The drive stores
// the progress, so a new leader needs no record of an erasure that is running.
#pragma once

#include "manager/groups/destination_filter.h"
#include "manager/outbox.h"
#include "manager/state/cluster_state.h"

namespace twinblock::manager {

// Returns once the target has started on all `drives`. Fails with kBusy or kUnsupportedVersion, and the
// cause, if one of them must keep its content.
Task<Result<std::string>> erase_drives(ClusterState& state, Outbox& outbox, DriveList drives,
                                       bool is_assumed_lost);
// Stores those of the last heartbeat that are complete, for a removal after the target has stopped.
void record_complete_erasures(ClusterState& state, const Shard& shard);
std::optional<pb::DriveErasure> find_erasure(const Drive& drive);

}  // namespace twinblock::manager
