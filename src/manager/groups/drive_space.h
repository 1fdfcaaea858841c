// The bytes that groups use on their drives, and the copies that fit (docs/internals/manager.md, "Space").
#pragma once

#include "manager/state/cluster_state.h"

namespace twinblock::manager {

// Above this fraction a drive takes no new column or move, and a replacement only as a last resort.
constexpr double kFullFraction = 0.95;

// Call after each change of drive.report.
void record_drive_usage(ClusterState& state, Drive& drive);

// The used fraction of the drive once all running copies and moves have completed, with `added_bytes` more.
double get_projected_fraction(const Drive& drive, uint64_t added_bytes = 0);
// Whether `added_bytes` more stay below kFullFraction, now and after the running copies.
bool has_physical_space(const Drive& drive, uint64_t added_bytes = 0);

// R6. Whether the assignment is a running syncing replica whose copy cannot start or continue for lack of
// space.
bool is_copy_blocked(const Group& group, const ReplicaAssignment& assignment);
// R6. Whether the drive has filled so far since the copy was permitted that it has to stop.
bool must_stop_copy(const Group& group, const ReplicaAssignment& assignment);
// Whether the group lacks a copy that none of its syncing replicas has the space for.
bool is_rebuild_blocked(const Group& group);

}  // namespace twinblock::manager
