#include "manager/groups/epoch_draft.h"

#include <algorithm>

#include "manager/groups/disconnected_mirrors.h"
#include "manager/groups/late_writes.h"
#include "manager/groups/lost_blocks.h"
#include "manager/groups/map_repair.h"
#include "manager/health/drive_witnesses.h"
#include "protocol/group_record.h"

namespace twinblock::manager {

EpochDraft::EpochDraft(const Group& planned_group, ClusterState& cluster_state, Placement& drive_placement)
    : group(planned_group), state(cluster_state), placement(drive_placement) {
  record.set_group_id(group.get_active().group_id());
  record.set_epoch(group.stored->last_epoch + 1);
  record.set_copy_count(group.get_active().copy_count());
  record.set_last_salvage_epoch(group.get_active().last_salvage_epoch());
  *record.mutable_recent_merge_sources() = group.get_active().recent_merge_sources();
  *record.mutable_retained_merge_sources() = group.get_active().retained_merge_sources();
  record.set_last_unlisted_merge_epoch(group.get_active().last_unlisted_merge_epoch());
  inherit_outdated_pages(group, record);
  record.set_accepts_torn_blocks(group.stored->accepts_torn_blocks);
  if (record.accepts_torn_blocks()) record.set_last_salvage_epoch(record.epoch());
  for (const uint64_t id : group.unrepaired_volume_ids) {
    if (group.volumes.contains(VolumeId{id})) record.add_unrepaired_volume_ids(id);
  }
  for (const pb::Replica& replica : group.get_active().replicas()) {
    if (!replica.is_former()) current_assignments.push_back(group.find_assignment(replica.drive_uuid()));
  }
  for (const ReplicaAssignment& assignment : group.assignments) ranked_assignments.push_back(&assignment);
  std::ranges::sort(ranked_assignments, std::greater(), [](const ReplicaAssignment* assignment) {
    return std::pair(assignment->stored->complete_through_epoch(), assignment->stored->was_in_sync());
  });
}

bool EpochDraft::is_target_used(const Drive& drive) const {
  // R5, R9, R10: a salvage reads every drive of a target.
  if (record.phase() == pb::GROUP_PHASE_SALVAGING) return std::ranges::count(members, &drive) > 0;
  return std::ranges::any_of(members, [&](const Drive* member) { return member->target == drive.target; });
}

bool EpochDraft::is_record_full() const {
  return std::ssize(members) >= kMaxReplicaCount && record.phase() != pb::GROUP_PHASE_SALVAGING;
}

bool EpochDraft::is_excluded(const Drive& drive) const {
  return drive.has_diverged_replica(group.get_id()) || would_join_destroy_versions(drive, group.get_id());
}

pb::Replica* EpochDraft::add_replica(Drive& drive, pb::ReplicaState replica_state) {
  if (is_target_used(drive) || is_record_full() || is_excluded(drive)) return nullptr;
  members.push_back(&drive);
  pb::Replica& replica = *record.add_replicas();
  replica.set_drive_uuid(drive.get_uuid());
  replica.set_target_name(drive.target->get_name());
  replica.set_incarnation(drive.stored->incarnation());
  replica.set_address(drive.shard->address);
  replica.set_state(replica_state);
  replica.set_has_version_layers(drive.shard->supported_feature_level >= FeatureLevel::kLevel3);
  // E5: the join epoch is renewed when a replica is added, or restarts as syncing.
  const ReplicaAssignment* assignment = group.find_assignment(drive.get_uuid());
  const bool continues = assignment != nullptr && assignment->replica != nullptr &&
                         (is_in_sync(replica) || record.phase() == pb::GROUP_PHASE_MERGING ||
                          (assignment->is_running() && !is_in_sync(*assignment->replica) &&
                           !assignment->stored->is_rejoin_due()));
  replica.set_join_epoch(continues ? assignment->replica->join_epoch() : record.epoch());
  const uint64_t previous_incarnation =
      assignment == nullptr || assignment->replica == nullptr ? 0 : assignment->replica->incarnation();
  if (previous_incarnation != replica.incarnation() && is_witnessed(drive, previous_incarnation))
    replica.set_witnessed_incarnation(previous_incarnation);
  add_restored_writes(group, drive, replica);
  return &replica;
}

bool EpochDraft::can_add(const Drive& drive) const {
  return can_join(drive, members, state.get_time()) && !is_excluded(drive);
}

}  // namespace twinblock::manager
