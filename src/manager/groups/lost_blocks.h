// R12: the targets keep the versions of a lost block until it is overwritten. The manager lets a replica that
// a salvage did not read supply its versions before it is deleted, and passes on an operator's acceptance.
#pragma once

#include "manager/state/cluster_state.h"

namespace twinblock::manager {

// Whether an in_sync replica reports lost marks.
bool has_lost_blocks(const Group& group);
// Call when the assignment's drive has registered with the group's replica.
void record_missed_salvage(ClusterState& state, Group& group, ReplicaAssignment& assignment,
                           const pb::ReplicaReport& report);
// Whether the drive has damaged data of a lost block. It may be readable again only there, so the replica
// stays.
bool has_retained_data(const Group& group, const Drive& drive);
// The replica has such data, or does not know yet. It stays even if the group has more replicas than copies.
bool must_keep_replica(const Group& group, const Drive& drive);
// Call before a new report replaces that of the drive.
void wake_groups_with_retained_data(ClusterState& state, const Drive& drive);
// The names of the reachable targets whose release frees the versions under a lost mark.
std::set<std::string> list_outdated_sources(const Group& group);
// Whether the replica may have a version of a lost block that the in_sync replicas lack.
bool may_hold_lost_versions(const Group& group, const ReplicaAssignment& assignment);
// Such a replica does not join while its target runs an earlier release, whose lost marks free the data.
bool would_join_destroy_versions(const Drive& drive, GroupId group_id);

// Returns a reachable drive that may have versions of lost blocks and that `record` omits, or nullptr.
const Drive* find_unread_version_holder(const Group& group, const pb::GroupRecord& record);
// Adds the requested acceptance, if any, to the planned record, unless that omits such a drive: the
// acceptance reads only the record's replicas, and the others are deleted once no block is lost.
void add_block_acceptance(const Group& group, pb::GroupRecord& next);
void handle_acceptance_result(ClusterState& state, Group& group, const pb::AcceptanceResult& result);

}  // namespace twinblock::manager
