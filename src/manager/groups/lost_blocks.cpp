#include "manager/groups/lost_blocks.h"

#include <algorithm>

#include "manager/groups/copy_count.h"

namespace twinblock::manager {

namespace {

const pb::UnreadableBlocks* find_lost_blocks(const Group& group, const Drive& drive) {
  const auto& reports = drive.report.lost_blocks();
  const auto report =
      std::ranges::find(reports, group.get_active().group_id(), &pb::UnreadableBlocks::group_id);
  return report == reports.end() ? nullptr : &*report;
}

bool may_have_retained_data(const pb::UnreadableBlocks& report) {
  return report.has_retained_data() || report.has_uncounted_marks();
}

}  // namespace

bool has_lost_blocks(const Group& group) {
  return std::ranges::any_of(group.assignments, [&](const ReplicaAssignment& member) {
    return group.is_eligible(member) && find_lost_blocks(group, *member.drive) != nullptr;
  });
}

void record_missed_salvage(ClusterState& state, Group& group, ReplicaAssignment& assignment,
                           const pb::ReplicaReport& report) {
  const pb::Replica* recorded = find_replica(report.active_record(), assignment.drive->get_uuid());
  assignment.has_in_sync_record = recorded != nullptr && is_in_sync(*recorded) &&
                                  report.active_record().phase() != pb::GROUP_PHASE_SALVAGING;
  // Only a completed copy shows that it has supplied its versions. Recovered metadata may not know of one.
  if (assignment.stored->complete_through_epoch() < group.get_active().last_salvage_epoch() &&
      !group.is_eligible(assignment) && !assignment.stored->has_missed_salvage())
    state.edit_assignment(group, assignment).set_has_missed_salvage(true);
  // Its rejoin replaces that record, and recovered metadata has no other evidence.
  if (assignment.stored->has_missed_salvage() && assignment.has_in_sync_record &&
      !assignment.stored->was_in_sync())
    state.edit_assignment(group, assignment).set_was_in_sync(true);
}

bool has_retained_data(const Group& group, const Drive& drive) {
  const pb::UnreadableBlocks* report = find_lost_blocks(group, drive);
  return report != nullptr && report->has_retained_data();
}

bool must_keep_replica(const Group& group, const Drive& drive) {
  const pb::UnreadableBlocks* report = find_lost_blocks(group, drive);
  return report != nullptr && may_have_retained_data(*report) && has_lost_blocks(group);
}

void wake_groups_with_retained_data(ClusterState& state, const Drive& drive) {
  for (const pb::UnreadableBlocks& report : drive.report.lost_blocks()) {
    Group* group = state.find_group(report.group_id());
    if (group == nullptr) continue;
    const bool awaits_lower_count = get_requested_copy_count(*group) < group->get_active().copy_count();
    if (may_have_retained_data(report) || awaits_lower_count) state.wake_group(*group);
  }
}

bool may_hold_lost_versions(const Group& group, const ReplicaAssignment& assignment) {
  return must_keep_replica(group, *assignment.drive) ||
         (assignment.stored->has_missed_salvage() && has_lost_blocks(group));
}

std::set<std::string> list_outdated_sources(const Group& group) {
  std::set<std::string> target_names;
  for (const ReplicaAssignment& assignment : group.assignments) {
    const Drive& drive = *assignment.drive;
    if (drive.is_reachable() && drive.shard->supported_feature_level < FeatureLevel::kLevel3)
      target_names.insert(drive.target->get_name());
  }
  return target_names;
}

bool would_join_destroy_versions(const Drive& drive, GroupId group_id) {
  if (drive.shard == nullptr || drive.shard->supported_feature_level >= FeatureLevel::kLevel3) return false;
  const auto entry = drive.groups.find(group_id);
  if (entry == drive.groups.end()) return false;
  const ReplicaAssignment& assignment = *entry->second->find_assignment(drive.get_uuid());
  return assignment.replica == nullptr && may_hold_lost_versions(*entry->second, assignment);
}

const Drive* find_unread_version_holder(const Group& group, const pb::GroupRecord& record) {
  for (const ReplicaAssignment& assignment : group.assignments) {
    const Drive& drive = *assignment.drive;
    if (drive.is_reachable() && may_hold_lost_versions(group, assignment) &&
        find_replica(record, drive.get_uuid()) == nullptr)
      return &drive;
  }
  return nullptr;
}

void add_block_acceptance(const Group& group, pb::GroupRecord& next) {
  const auto request = group.acceptance_request.lock();
  if (request == nullptr || request->has_result() || next.phase() != pb::GROUP_PHASE_SERVING) return;
  if (find_unread_version_holder(group, next) != nullptr) return;
  *next.mutable_block_acceptance() = request->acceptance;
  // Nodes must not build a partial write on content that they have cached.
  next.set_last_salvage_epoch(next.epoch());
}

void handle_acceptance_result(ClusterState& state, Group& group, const pb::AcceptanceResult& result) {
  if (result.epoch() != group.get_active().epoch() || group.needs_epoch()) return;
  if (const auto request = group.acceptance_request.lock();
      request != nullptr && result.epoch() > request->previous_epoch)
    request->result = result;
  if (result.lost_ranges().empty() && result.deferred_block_count() == 0 && !result.is_out_of_space())
    state.edit_group(group).volume_ids_with_lost_blocks.erase(
        group.get_active().block_acceptance().volume_id());
  group.is_epoch_requested = true;
  state.wake_group(group);
}

}  // namespace twinblock::manager
