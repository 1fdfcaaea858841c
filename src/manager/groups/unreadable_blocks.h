// R8: the blocks that no member of a group can supply, and the former replicas that may. Nothing is stored:
// each shard reports its blocks when it registers, and in every heartbeat.
#pragma once

#include <map>

#include "manager/state/cluster_state.h"

namespace twinblock::manager {

// Stands in for the first heartbeat of the drive's shard.
void register_unreadable_blocks(const Drive& drive, const pb::DriveInventory& inventory);
// Call before `heartbeat` replaces the previous one of the shard.
void wake_groups_with_unreadable_blocks(ClusterState& state, const Shard& shard,
                                        const pb::ShardHeartbeat& heartbeat);

bool has_torn_blocks(const Group& group);
bool has_unreadable_blocks(const Group& group);
// For each group that has any, the report of the member with the most.
std::map<GroupId, const pb::UnreadableBlocks*> list_unreadable_blocks(const ClusterState& state);

// Such a replica is not deleted. It rejoins as syncing until it has completed a copy, which repairs what it
// can and supplies its versions of lost blocks (R12).
bool may_hold_unreadable_blocks(const Group& group, const ReplicaAssignment& assignment);
bool needs_former_replica(const Group& group);
// It was complete, or has received writes before it left or rejoined.
bool has_held_data(const ReplicaAssignment& assignment);
// The targets of the running replicas that may hold them, but that other processes cannot reach.
std::set<std::string> list_disconnected_holders(const Group& group, TimePoint now);
// Whether a running member on `drive` has damaged blocks that no replica could restore. A later read there
// may succeed, but a copy does not carry their bytes, so the replica must not move.
bool holds_last_damaged_copy(const Group& group, const Drive& drive);
// The unreadable blocks of which the member on `drive` has only the version, and so can never supply the
// data.
uint32_t count_dataless_blocks(const Group& group, const Drive& drive);
// Whether a running move has found such blocks. Its destination then leaves instead of its source.
bool has_move_found_damage(const Group& group);
// A copy skips equal versions, so a displaced replica was searched only for the blocks that were listed
// then. It returns for each set of blocks that no complete member has reported before, which ends the
// exchanges once the damage stops. Call before a plan or a deletion.
void record_unreadable_blocks(Group& group);
// Call for each assignment before `next` becomes active.
void update_superfluous_flag(const Group& group, ReplicaAssignment& assignment, const pb::GroupRecord& next,
                             TimePoint now);

}  // namespace twinblock::manager
