#include "manager/groups/assignment_history.h"

#include "base/check.h"
#include "manager/groups/replica_trust.h"
#include "manager/groups/salvage_sources.h"
#include "protocol/salvage_record.h"

namespace twinblock::manager {
namespace {

// See StoredAssignment. Precondition: the drive is registered.
std::string find_first_shard_address(const Drive& drive) {
  TWINBLOCK_CHECK(drive.shard != nullptr);
  const Shard* first_shard = drive.target->shards.begin()->second;
  return first_shard != drive.shard && first_shard->incarnation == drive.shard->incarnation
             ? first_shard->address
             : "";
}

}  // namespace

void update_history(const Group& group, const pb::GroupRecord& next, const ReplicaAssignment& assignment,
                    FeatureLevel feature_level, pb::StoredAssignment& stored) {
  const pb::Replica* next_replica = find_replica(next, stored.drive_uuid());
  const bool stays_in_sync = next_replica != nullptr && is_in_sync(*next_replica);
  const bool is_salvage_repeated =
      group.get_active().phase() == pb::GROUP_PHASE_SALVAGING && next.phase() == pb::GROUP_PHASE_SALVAGING;
  const uint64_t serving_incarnation =
      assignment.replica == nullptr ? 0 : get_serving_incarnation(group, assignment);
  update_received_intervals(group, next, assignment, stored);
  stored.set_first_shard_address(next_replica == nullptr ? "" : find_first_shard_address(*assignment.drive));
  if (group.is_eligible(assignment) && !is_salvage_repeated) {
    stored.set_was_in_sync(true);
    stored.set_has_missed_salvage(false);
    stored.set_complete_through_epoch(next.epoch() - 1);
    stored.set_complete_incarnation(serving_incarnation);
    // A leader of an earlier release would keep this field while it changes the two above.
    const bool has_served = feature_level >= FeatureLevel::kLevel3 &&
                            group.get_active().phase() == pb::GROUP_PHASE_SERVING &&
                            is_in_sync(*assignment.replica);
    stored.set_last_in_sync_serving_epoch(has_served ? group.get_active().epoch() : 0);
  } else if (group.get_active().phase() == pb::GROUP_PHASE_SALVAGING) {
    if (is_complete_former_replica(group, assignment)) stored.set_complete_through_epoch(next.epoch() - 1);
    if (next.phase() != pb::GROUP_PHASE_SALVAGING && is_requested_salvage(group.get_active()))
      stored.set_complete_through_epoch(0);
  } else if (!group.acknowledges_writes() && !is_map_repair(next) && stored.complete_through_epoch() != 0 &&
             stored.complete_through_epoch() + 1 == group.get_active().epoch()) {
    stored.set_complete_through_epoch(next.epoch() - 1);
  }
  // A salvage with many sources omits those that prove nothing, but they may have versions to keep (R12).
  if (next.phase() == pb::GROUP_PHASE_SALVAGING && next_replica == nullptr &&
      assignment.drive->is_reachable())
    stored.set_has_missed_salvage(true);
  const bool is_merge = next.phase() == pb::GROUP_PHASE_MERGING;
  stored.set_serving_incarnation(is_merge ? serving_incarnation : 0);
  if (!is_merge && stays_in_sync) stored.set_may_lack_last_commit(false);
  // A syncing replica that has restarted keeps its join epoch only for the merge.
  stored.set_is_rejoin_due(is_merge && assignment.replica != nullptr && !is_in_sync(*assignment.replica) &&
                           !stays_in_sync && (stored.is_rejoin_due() || !assignment.is_running()));
  if (next_replica != nullptr && (next_replica->is_rolled_back() || next_replica->is_former()))
    stored.set_is_rejoin_due(true);
  stored.set_is_copy_complete(false);
  stored.set_has_unique_content(false);
  stored.set_is_rolled_back(false);
  stored.set_is_damaged(false);
}

void add_unmirrored_writes(std::vector<pb::VersionedRange>& ranges, const pb::UnmirroredWrites& writes) {
  std::set<std::string> known_ranges;
  for (const pb::VersionedRange& range : ranges) known_ranges.insert(range.SerializeAsString());
  for (const pb::VersionedRange& range : writes.ranges()) {
    if (!known_ranges.contains(range.SerializeAsString())) ranges.push_back(range);
  }
  if (!writes.is_truncated() && std::ssize(ranges) <= kMaxUnmirroredWriteCount) return;
  ranges.assign(1, pb::VersionedRange());
}

}  // namespace twinblock::manager
