// E6. If a group restarts without a witness while it still lists a resend source (resend_sources.h), its
// members may be images that lack an acknowledged write of which that former replica has the only copy. That
// looks like a write that was never acknowledged, so nothing waits, and the write takes no effect. But the
// former replica is a *late source*: it is not deleted until a member has at least its unsettled versions, or
// an operator has restored or discarded these *late writes*.
//
// A rejoin would drop them (E5). So a late source rejoins only for their restore, as a source of unreadable
// blocks, or if no other drive can take a copy.
#pragma once

#include "manager/outbox.h"

namespace twinblock::manager {

const pb::LateSource* find_late_source(const Group& group, const Drive& drive);
bool is_late_source(const Drive& drive, GroupId group_id);
bool is_restoring_late_writes(const Group& group, const Drive& drive);
// The volumes of the late writes that the last comparison has found, without the discarded ones.
std::set<VolumeId> list_late_volumes(const Group& group, const pb::LateSource& source);

// Whether this leader has found any on `drive`, which may be absent.
bool has_known_late_writes(const ClusterState& state, const Drive& drive);

// Call before `next` becomes active, and before update_resend_sources().
void update_late_sources(ClusterState& state, Group& group, const pb::GroupRecord& next);
// For a replica that a planned record names.
void add_restored_writes(const Group& group, const Drive& drive, pb::Replica& replica);
// Call periodically for a serving group.
void compare_late_sources(ClusterState& state, Outbox& outbox, Group& group);
void handle_comparison_results(ClusterState& state, Outbox& outbox, const Shard& shard,
                               const pb::TargetUpdateResult& result);

}  // namespace twinblock::manager
