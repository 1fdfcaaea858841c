#include "manager/groups/unreadable_blocks.h"

#include <algorithm>

#include "base/simulation_hooks.h"
#include "manager/groups/destination_filter.h"
#include "manager/groups/late_writes.h"
#include "manager/groups/lost_blocks.h"

namespace twinblock::manager {
namespace {

std::vector<const pb::UnreadableBlocks*> list_member_reports(const Group& group) {
  std::vector<const pb::UnreadableBlocks*> reports;
  for (const ReplicaAssignment& assignment : group.assignments) {
    const Drive& drive = *assignment.drive;
    if (assignment.replica == nullptr || drive.shard == nullptr) continue;
    for (const pb::UnreadableBlocks& report : drive.shard->heartbeat.unreadable_blocks()) {
      if (GroupId{report.group_id()} == group.get_id() && report.drive_uuid() == drive.get_uuid())
        reports.push_back(&report);
    }
  }
  return reports;
}

// A copy transfers the previous content of a torn block, but not the bytes of another damaged one.
bool lists_damaged_data(const pb::UnreadableBlocks* report) {
  return report->block_count() == 0 || report->block_count() > report->torn_block_count();
}

}  // namespace

void register_unreadable_blocks(const Drive& drive, const pb::DriveInventory& inventory) {
  for (const pb::ReplicaReport& replica : inventory.replicas()) {
    if (!replica.has_unreadable_blocks()) continue;
    pb::UnreadableBlocks& report = *drive.shard->heartbeat.add_unreadable_blocks();
    report.set_group_id(replica.group_id());
    report.set_drive_uuid(drive.get_uuid());
  }
}

void wake_groups_with_unreadable_blocks(ClusterState& state, const Shard& shard,
                                        const pb::ShardHeartbeat& heartbeat) {
  for (const pb::ShardHeartbeat* message : {&shard.heartbeat, &heartbeat}) {
    for (const pb::UnreadableBlocks& report : message->unreadable_blocks()) {
      if (Group* group = state.find_group(report.group_id())) state.wake_group(*group);
    }
  }
}

bool has_unreadable_blocks(const Group& group) { return !list_member_reports(group).empty(); }

bool has_torn_blocks(const Group& group) {
  return std::ranges::any_of(list_member_reports(group), [](const pb::UnreadableBlocks* report) {
    return report->torn_block_count() > 0;
  });
}

std::map<GroupId, const pb::UnreadableBlocks*> list_unreadable_blocks(const ClusterState& state) {
  const auto get_counts = [](const pb::UnreadableBlocks* report) {
    return std::pair(report->torn_block_count(), report->block_count());
  };
  std::map<GroupId, const pb::UnreadableBlocks*> largest_reports;
  for (const auto& [id, group] : state.groups) {
    const std::vector<const pb::UnreadableBlocks*> reports = list_member_reports(group);
    if (!reports.empty()) largest_reports[id] = std::ranges::max(reports, {}, get_counts);
  }
  return largest_reports;
}

bool may_hold_unreadable_blocks(const Group& group, const ReplicaAssignment& assignment) {
  // Its late writes reach the members in the same way.
  if (is_restoring_late_writes(group, *assignment.drive)) return !group.is_eligible(assignment);
  return !(group.is_eligible(assignment) && assignment.is_running()) && !assignment.is_superfluous &&
         (has_unreadable_blocks(group) || may_hold_lost_versions(group, assignment)) &&
         is_rule_enabled(ProtocolRule::kR8FormerReplicas);
}

bool needs_former_replica(const Group& group) {
  return std::ranges::any_of(group.assignments, [&](const ReplicaAssignment& assignment) {
    return assignment.replica == nullptr && may_hold_unreadable_blocks(group, assignment);
  });
}

bool has_held_data(const ReplicaAssignment& assignment) {
  return assignment.stored->was_in_sync() || !assignment.stored->received_intervals().empty();
}

std::set<std::string> list_disconnected_holders(const Group& group, TimePoint now) {
  std::set<std::string> names;
  for (const ReplicaAssignment& holder : group.assignments) {
    const auto is_cut = [&](const ReplicaAssignment& other) {
      return other.drive->is_reachable() &&
             are_disconnected(*holder.drive->target, *other.drive->target, now);
    };
    const bool is_isolated =
        holder.drive->availability == Availability::kExcluded && !holder.drive->stored->is_stopping();
    if (holder.drive->is_reachable() && has_held_data(holder) && may_hold_unreadable_blocks(group, holder) &&
        (is_isolated || std::ranges::any_of(group.assignments, is_cut)))
      names.insert(holder.drive->target->get_name());
  }
  return names;
}

bool holds_last_damaged_copy(const Group& group, const Drive& drive) {
  // A dry run moves a group without adding an assignment.
  const ReplicaAssignment* assignment = group.find_assignment(drive.get_uuid());
  if (assignment == nullptr || !group.is_eligible(*assignment) || !assignment->is_running()) return false;
  if (has_retained_data(group, drive)) return true;
  const std::vector<const pb::UnreadableBlocks*> reports = list_member_reports(group);
  const auto own_report = std::ranges::find(reports, drive.get_uuid(), &pb::UnreadableBlocks::drive_uuid);
  if (own_report != reports.end()) return lists_damaged_data(*own_report);
  // The destination of a copy can report such a block one heartbeat before its source does.
  return std::ranges::any_of(reports, &pb::UnreadableBlocks::dataless_block_count);
}

uint32_t count_dataless_blocks(const Group& group, const Drive& drive) {
  for (const pb::UnreadableBlocks* report : list_member_reports(group)) {
    if (report->drive_uuid() == drive.get_uuid()) return report->dataless_block_count();
  }
  return 0;
}

bool has_move_found_damage(const Group& group) {
  const GroupMetadata& metadata = *group.stored;
  // The destination reports a block with its completion, and the source may do so later.
  return metadata.move_source != nullptr &&
         std::ranges::any_of(list_member_reports(group), [&](const pb::UnreadableBlocks* report) {
           return lists_damaged_data(report) &&
                  (report->drive_uuid() == metadata.move_source->get_uuid() ||
                   report->drive_uuid() == metadata.move_destination->get_uuid());
         });
}

void record_unreadable_blocks(Group& group) {
  if (std::ranges::none_of(group.assignments, &ReplicaAssignment::has_displaced_member))
    return group.unreadable_set_hashes.clear();
  for (const pb::UnreadableBlocks* report : list_member_reports(group)) {
    // An earlier release reports only the count.
    if (!group.is_eligible(*group.find_assignment(report->drive_uuid())) ||
        !group.unreadable_set_hashes.insert(report->block_set_hash() + report->block_count()).second)
      continue;
    for (ReplicaAssignment& assignment : group.assignments)
      assignment.is_superfluous &= !assignment.was_displaced;
  }
}

void update_superfluous_flag(const Group& group, ReplicaAssignment& assignment, const pb::GroupRecord& next,
                             TimePoint now) {
  const Drive& drive = *assignment.drive;
  const auto excludes_drive = [&](const ReplicaAssignment& other) {
    return other.drive->target == drive.target || are_disconnected(*other.drive->target, *drive.target, now);
  };
  if (find_replica(next, drive.get_uuid()) != nullptr) {
    assignment.is_superfluous = false;
    if (assignment.replica != nullptr) return;
    assignment.has_displaced_member = std::ranges::any_of(
        group.assignments,
        [&](const ReplicaAssignment& member) { return member.is_running() && excludes_drive(member); });
  } else if (group.is_eligible(assignment) && assignment.is_running()) {
    const bool is_surplus = std::ranges::count(next.replicas(), pb::REPLICA_STATE_IN_SYNC,
                                               &pb::Replica::state) >= group.get_copy_count();
    const auto is_excluding = [&](const pb::Replica& replica) {
      return excludes_drive(*group.find_assignment(replica.drive_uuid()));
    };
    // Only a member that has displaced another counts as searched, so that the two do not alternate.
    assignment.is_superfluous =
        is_surplus || (assignment.has_displaced_member && std::ranges::any_of(next.replicas(), is_excluding));
    assignment.was_displaced = !is_surplus;
  }
}

}  // namespace twinblock::manager
