#include "manager/status/damage_status.h"

#include <fmt/ranges.h>

#include "base/quoted_text.h"
#include "manager/groups/lost_blocks.h"
#include "manager/groups/unreadable_blocks.h"
#include "protocol/group_record.h"

namespace twinblock::manager {
namespace {

constexpr size_t kMaxDamagedVolumeCount = 3;

// The in_sync replicas of a group differ while an overwrite or a count is in progress.
std::map<GroupId, const pb::UnreadableBlocks*> select_largest_reports(const ClusterState& state) {
  std::map<GroupId, const pb::UnreadableBlocks*> reports;
  for (const auto& entry : state.drives) {
    const Drive& drive = entry.second;
    const auto is_in_sync_here = [&](const ReplicaAssignment& assignment) {
      return assignment.drive == &drive && assignment.replica != nullptr && is_in_sync(*assignment.replica);
    };
    for (const pb::UnreadableBlocks& report : drive.report.lost_blocks()) {
      const auto group = state.groups.find(GroupId{report.group_id()});
      if (group == state.groups.end() || std::ranges::none_of(group->second.assignments, is_in_sync_here))
        continue;
      const pb::UnreadableBlocks*& largest = reports[group->first];
      if (largest == nullptr || largest->block_count() < report.block_count()) largest = &report;
    }
  }
  return reports;
}

void add_lost_blocks(const ClusterState& state, ProblemList& problems) {
  uint64_t block_count = 0;
  std::vector<std::string> ranges;
  std::set<VolumeId> volume_ids;
  std::set<std::string> kept_target_names;
  ProblemScope scope{.key = "marks"};
  for (const auto& [group_id, report] : select_largest_reports(state)) {
    const Group& group = state.groups.at(group_id);
    block_count += report->block_count();
    for (const ReplicaAssignment& assignment : group.assignments) {
      if (may_hold_lost_versions(group, assignment))
        kept_target_names.insert(assignment.drive->target->get_name());
    }
    for (const pb::LostRange& range : report->ranges()) {
      const auto volume = group.volumes.find(VolumeId{range.volume_id()});
      if (volume == group.volumes.end() || !volume_ids.insert(volume->first).second) continue;
      scope.volumes.push_back(volume->second);
      if (ranges.size() == kMaxDamagedVolumeCount) continue;
      ranges.push_back(fmt::format("offset {} of {}", range.offset_bytes(), volume->second->get_name()));
    }
  }
  if (scope.volumes.empty()) return;
  std::string description =
      fmt::format("{} blocks fail reads because a salvage or damaged metadata has lost them (at {})",
                  block_count, fmt::join(ranges, ", "));
  if (!kept_target_names.empty()) {
    description +=
        fmt::format("; the replicas on {} are kept, because they may have versions that the others lack",
                    fmt::join(kept_target_names, ", "));
  }
  problems.add_problem(
      pb::PROBLEM_CAUSE_LOST_BLOCKS, std::move(description),
      "list them with `twinblock volume verify`, and restore them from a backup or discard them; or run "
      "`twinblock volume salvage NAME --accept-unproven-blocks` to use the versions that the drives keep, "
      "which "
      "may be old data",
      std::move(scope));
}

}  // namespace

std::set<VolumeId> list_volumes_with_unreadable_blocks(const ClusterState& state) {
  std::set<VolumeId> volume_ids;
  for (const auto& reports : {select_largest_reports(state), list_unreadable_blocks(state)}) {
    for (const auto& [group_id, report] : reports) {
      for (const pb::LostRange& range : report->ranges()) {
        if (state.volumes.contains(VolumeId{range.volume_id()}))
          volume_ids.insert(VolumeId{range.volume_id()});
      }
    }
  }
  return volume_ids;
}

void add_damage_problems(const ClusterState& state, ProblemList& problems) {
  add_lost_blocks(state, problems);
  for (const auto& [uuid, drive] : state.drives) {
    if (!drive.is_reachable() || !drive.report.has_mass_corruption()) continue;
    problems.add_problem(
        pb::PROBLEM_CAUSE_DRIVE_CORRUPTED,
        fmt::format("drive {} of target {} has many checksum failures, so its copies may be incomplete",
                    quote_text(drive.stored->path()), drive.target->get_name()),
        drive.has_recurring_corruption()
            ? "its scrub cannot repair it, so its replicas move to drives that have space; stop no other "
              "target until then, and run `twinblock drive replace`"
            : "stop no other target until its scrub has restored the blocks; check the device, or run "
              "`twinblock drive replace`",
        make_drive_scope(drive));
  }
}

}  // namespace twinblock::manager
