#include "manager/status/group_status.h"

#include <fmt/format.h>

#include "base/check.h"
#include "manager/groups/deferred_copies.h"
#include "manager/groups/destination_filter.h"
#include "manager/groups/omitted_data.h"
#include "manager/groups/replica_trust.h"
#include "manager/groups/unreadable_blocks.h"
#include "manager/health/group_waits.h"
#include "manager/metadata/revision_quorum.h"
#include "manager/status/late_write_status.h"
#include "protocol/problem.h"

namespace twinblock::manager {
namespace {

constexpr size_t kMaxListedRangeCount = 8;

constexpr const char* kTargetAction = "start or add a target";

// Why a degraded group lacks a copy.
struct Degradation {
  pb::ProblemCause cause;
  pb::RebuildState rebuild_state;
  const char* description;
  const char* action;
};

constexpr Degradation kDegradations[] = {
    {pb::PROBLEM_CAUSE_GROUPS_UNWRITABLE, pb::REBUILD_STATE_BLOCKED,
     "have one copy and no second target, so their writes fail", kTargetAction},
    {pb::PROBLEM_CAUSE_REBUILD_WITHOUT_TARGET, pb::REBUILD_STATE_BLOCKED,
     "lack a copy and have no target for it", kTargetAction},
    {pb::PROBLEM_CAUSE_REBUILD_WITHOUT_SPACE, pb::REBUILD_STATE_BLOCKED,
     "lack an in_sync copy, and their rebuild is blocked because no drive has space for it",
     "bring back the lost target, add drives, or discard or delete data"},
    {pb::PROBLEM_CAUSE_REBUILD_STALLED, pb::REBUILD_STATE_STALLED,
     "have a copy that has made no progress for 15 s",
     "read the error in the log of the receiving targets, and check their drives and their network to the "
     "mirrors"},
    {pb::PROBLEM_CAUSE_REBUILD_DEFERRED, pb::REBUILD_STATE_DEFERRED,
     "lack a copy during a planned stop, and their rebuild is deferred",
     "start the stopped target, which then copies only the changes, or rebuild now with `twinblock target "
     "drain`"},
    {pb::PROBLEM_CAUSE_MANAGER_ISOLATED, pb::REBUILD_STATE_DEFERRED,
     "lack an in_sync copy, and their rebuild is deferred because the manager lost contact with its peers",
     "wait: it starts 10 s after contact returns"},
    {pb::PROBLEM_CAUSE_REBUILDING, pb::REBUILD_STATE_RUNNING, "lack an in_sync copy and are being rebuilt",
     "wait with `twinblock cluster wait`, and stop no other target"},
};

// Replaces the entry of its cause while no epoch can change, because another target does not help then.
constexpr Degradation kDegradationWithoutMajority = {
    pb::PROBLEM_CAUSE_REBUILD_WITHOUT_TARGET, pb::REBUILD_STATE_BLOCKED,
    "lack a copy, and their rebuild is blocked until a majority of the targets is available",
    "follow the action of the problem no_quorum"};

// One problem for the groups with torn blocks (R7), and one for the others (R8).
void add_unreadable_blocks(const ClusterState& state, bool are_torn, ProblemList& problems) {
  GroupList groups;
  uint64_t block_count = 0;
  std::vector<std::string> ranges;
  NameSet absent_targets;
  for (const auto& [id, report] : list_unreadable_blocks(state)) {
    if (report->block_count() == 0 || (report->torn_block_count() > 0) != are_torn ||
        !list_disconnected_holders(state.groups.at(id), state.get_time()).empty())
      continue;
    const Group& group = *groups.emplace_back(&state.groups.at(id));
    block_count += report->block_count();
    for (const pb::LostRange& range : report->ranges()) {
      const auto volume = group.volumes.find(VolumeId{range.volume_id()});
      if (volume == group.volumes.end() || ranges.size() == kMaxListedRangeCount) continue;
      ranges.push_back(fmt::format("{} bytes at {} of {}", range.size_bytes(), range.offset_bytes(),
                                   volume->second->get_name()));
    }
    for (const ReplicaAssignment& assignment : group.assignments) {
      if (assignment.drive->availability != Availability::kUp &&
          may_hold_unreadable_blocks(group, assignment))
        absent_targets.insert(assignment.drive->target->get_name());
    }
  }
  if (groups.empty()) return;
  std::string action = "list them with `twinblock volume verify`, and ";
  action += are_torn ? "overwrite them, or accept their previous content with `twinblock cluster "
                       "confirm-drives --accept-torn-blocks`"
                     : "restore them from a backup";
  if (!absent_targets.empty())
    action = fmt::format("bring back {}, which may repair them; otherwise {}",
                         fmt::join(absent_targets, ", "), action);
  problems.add_problem(
      are_torn ? pb::PROBLEM_CAUSE_TORN_BLOCKS : pb::PROBLEM_CAUSE_LOST_BLOCKS,
      fmt::format("{} blocks fail reads because {} (first: {})", block_count,
                  are_torn ? "a write that may have been acknowledged is torn" : "they have no intact copy",
                  fmt::join(ranges, ", ")),
      std::move(action), {.targets = absent_targets, .groups = groups});
}

// R8: such blocks are neither lost nor torn until those replicas have been compared.
void add_blocks_behind_failed_links(const ClusterState& state, ProblemList& problems) {
  GroupList groups;
  uint64_t block_count = 0;
  NameSet holders;
  for (const auto& [id, report] : list_unreadable_blocks(state)) {
    const NameSet names = list_disconnected_holders(state.groups.at(id), state.get_time());
    if (report->block_count() == 0 || names.empty()) continue;
    groups.push_back(&state.groups.at(id));
    block_count += report->block_count();
    holders.insert(names.begin(), names.end());
  }
  if (groups.empty()) return;
  pb::Problem problem = make_problem(
      pb::PROBLEM_CAUSE_TARGET_LINK_FAILED,
      fmt::format("{} blocks fail reads, and may be intact on {}, which other processes cannot reach",
                  block_count, fmt::join(holders, ", ")),
      fmt::format(
          "wait while those replicas rejoin through the other members; if it lasts, restore the links of {}",
          fmt::join(holders, ", ")));
  problem.set_severity(pb::SEVERITY_CRITICAL);
  problems.add_problem(std::move(problem), {.key = "blocks", .targets = holders, .groups = groups});
}

void add_omitted_data(const ClusterState& state, pb::ClusterStatus& status, ProblemList& problems) {
  GroupList groups;
  NameSet full_targets;
  for (const GroupId id : list_groups_with_omitted_data(state)) {
    const Group& group = *groups.emplace_back(&state.groups.at(id));
    if (group.health == Health::kOk) status.set_degraded_group_count(status.degraded_group_count() + 1);
    for (const ReplicaAssignment& assignment : group.assignments) {
      if (has_omitted_data(group, assignment)) full_targets.insert(assignment.drive->target->get_name());
    }
  }
  if (groups.empty()) return;
  problems.add_problem(
      pb::PROBLEM_CAUSE_REBUILD_WITHOUT_SPACE,
      fmt::format("{} groups lack a copy of some blocks, which did not fit on a full drive", groups.size()),
      "discard or delete data, or add a target and run `twinblock cluster rebalance`; stop no target until "
      "then",
      {.key = "blocks", .targets = full_targets, .groups = groups});
}

// Precondition: the group is available.
pb::ProblemCause classify_group(const ClusterState& state, const RebuildProgress& progress,
                                const Group& group, bool has_majority) {
  TWINBLOCK_CHECK(group.health != Health::kUnavailable);
  const bool is_stalled = progress.is_stalled() && has_permitted_copy(group);
  if (group.health == Health::kOk)
    return is_stalled ? pb::PROBLEM_CAUSE_REBUILD_STALLED : pb::PROBLEM_CAUSE_NONE;
  const pb::GroupRecord& record = group.pending ? *group.pending : group.get_active();
  const bool is_under_replicated =
      record.phase() == pb::GROUP_PHASE_SERVING && record.replicas_size() < group.get_copy_count();
  if (is_under_replicated && !is_writable(record)) return pb::PROBLEM_CAUSE_GROUPS_UNWRITABLE;
  const int missing_count = std::max(group.get_copy_count() - group.count_running_copies(), 1);
  if (count_deferred_copies(group) >= missing_count && !has_permitted_copy(group))
    return pb::PROBLEM_CAUSE_REBUILD_DEFERRED;
  const bool awaits_majority = !has_majority && !has_permitted_copy(group);
  if (is_under_replicated || awaits_majority) return pb::PROBLEM_CAUSE_REBUILD_WITHOUT_TARGET;
  if (is_rebuild_blocked(group)) return pb::PROBLEM_CAUSE_REBUILD_WITHOUT_SPACE;
  if (state.is_suspicious() && !has_permitted_copy(group)) return pb::PROBLEM_CAUSE_MANAGER_ISOLATED;
  return is_stalled ? pb::PROBLEM_CAUSE_REBUILD_STALLED : pb::PROBLEM_CAUSE_REBUILDING;
}

// Its target runs, but cannot take a copy of the group.
bool has_diverged_replica(const ClusterState& state, const GroupList& groups) {
  return std::ranges::any_of(state.shards, [&](const auto& entry) {
    return std::ranges::any_of(entry.second.diverged_replicas, [&](const DivergedReplica& replica) {
      return std::ranges::count(groups, replica.group_id, &Group::get_id) > 0;
    });
  });
}

NameSet list_receiving_targets(const GroupList& groups) {
  NameSet names;
  for (const Group* group : groups) {
    for (const pb::Replica& replica : group->get_active().replicas()) {
      if (!is_in_sync(replica)) names.insert(replica.target_name());
    }
  }
  return names;
}

// The first obstacle decides the state. No end can be estimated while there is one.
void set_obstacle(pb::RebuildStatus& rebuild, pb::RebuildState state, const std::string& reason) {
  if (!rebuild.reason().empty()) return;
  rebuild.set_state(state);
  rebuild.set_reason(reason);
  rebuild.clear_remaining_seconds();
}

bool has_mirror_in_same_rack(const Group& group, const Drive& drive) {
  return std::ranges::any_of(group.allocations, [&](const Group::DriveAllocation& allocation) {
    return allocation.drive != &drive && is_in_same_rack(*allocation.drive, drive);
  });
}

void add_unknown_racks(const ClusterState& state, ProblemList& problems) {
  ProblemScope scope;
  for (const auto& [name, target] : state.targets) {
    if (!target.is_rack_unknown) continue;
    scope.targets.insert(name);
    std::ranges::copy(make_target_scope(target).groups, std::back_inserter(scope.groups));
  }
  if (scope.targets.empty()) return;
  problems.add_problem(
      pb::PROBLEM_CAUSE_RACK_UNKNOWN,
      fmt::format(
          "other targets have a rack label, so a copy on {} without one may share a rack with its mirror",
          format_names("target", scope.targets)),
      "set `rack` in the configuration of each, restart it, and run `twinblock cluster rebalance`", scope);
}

}  // namespace

void add_groups(const ClusterState& state, const RebuildProgress& progress, pb::ClusterStatus& status,
                ProblemList& problems) {
  std::map<pb::WaitCause, GroupList, std::greater<>> waiting_groups;
  std::map<pb::ProblemCause, GroupList> available_groups;
  const bool has_majority = !find_quorum_problem(state);
  for (const GroupId id : state.incomplete_groups) {
    const Group& group = state.groups.at(id);
    if (group.health == Health::kUnavailable) {
      waiting_groups[get_wait_cause(group)].push_back(&group);
      status.set_unavailable_group_count(status.unavailable_group_count() + 1);
    } else {
      available_groups[classify_group(state, progress, group, has_majority)].push_back(&group);
      if (group.health != Health::kOk) status.set_degraded_group_count(status.degraded_group_count() + 1);
    }
  }
  for (const auto& [cause, groups] : waiting_groups)
    problems.add_problem(describe_wait(cause, groups), {.groups = groups});

  pb::RebuildStatus& rebuild = *status.mutable_rebuild() = progress.get_status();
  if (rebuild.group_count() > 0 || status.pending_move_count() > 0)
    rebuild.set_state(pb::REBUILD_STATE_RUNNING);
  for (Degradation degradation : kDegradations) {
    if (!has_majority && degradation.cause == kDegradationWithoutMajority.cause)
      degradation = kDegradationWithoutMajority;
    const GroupList& groups = available_groups[degradation.cause];
    if (groups.empty()) continue;
    const std::string description = fmt::format("{} groups {}", groups.size(), degradation.description);
    std::string action = degradation.action;
    if (action == kTargetAction && has_diverged_replica(state, groups))
      action += ", or follow the action of the problem drive_diverged";
    problems.add_problem(degradation.cause, description, std::move(action),
                         {.key = "groups", .targets = list_receiving_targets(groups), .groups = groups});
    if (degradation.rebuild_state != pb::REBUILD_STATE_RUNNING)
      set_obstacle(rebuild, degradation.rebuild_state, description);
  }
  if (std::ranges::any_of(state.drives, [](const auto& entry) { return entry.second.is_drain_blocked; }))
    set_obstacle(rebuild, pb::REBUILD_STATE_BLOCKED,
                 "no target has space for the replicas of a draining drive");
  add_omitted_data(state, status, problems);
  add_blocks_behind_failed_links(state, problems);
  add_unreadable_blocks(state, true, problems);
  add_unreadable_blocks(state, false, problems);
  add_late_writes(state, problems);
}

void RackCheck::add_problems(ProblemList& problems) {
  add_unknown_racks(state_, problems);
  const std::pair versions(state_.activated_epoch_count, state_.capacity_version);
  if (std::exchange(checked_versions_, versions) != versions) {
    group_ids_.clear();
    for (const auto& [id, group] : state_.groups) {
      for (const Group::DriveAllocation& allocation : group.allocations) {
        if (!has_mirror_in_same_rack(group, *allocation.drive)) continue;
        group_ids_.push_back(id);
        break;
      }
    }
  }
  ProblemScope scope;
  size_t copy_count = 0;
  for (const GroupId id : group_ids_) {
    const auto entry = state_.groups.find(id);
    if (entry == state_.groups.end() || entry->second.volumes.empty()) continue;
    scope.groups.push_back(&entry->second);
    copy_count = std::max<size_t>(copy_count, entry->second.get_copy_count());
    for (const Group::DriveAllocation& allocation : entry->second.allocations) {
      if (has_mirror_in_same_rack(entry->second, *allocation.drive))
        scope.targets.insert(allocation.drive->target->get_name());
    }
  }
  if (scope.targets.empty()) return;
  NameSet shared_racks;
  for (const std::string& name : scope.targets) shared_racks.insert(state_.targets.at(name).stored->rack());
  NameSet usable_racks;
  for (const auto& [key, drive] : state_.placeable_drives) usable_racks.insert(drive->target->stored->rack());
  usable_racks.erase("");
  problems.add_problem(
      pb::PROBLEM_CAUSE_SHARED_RACK,
      fmt::format("{} groups have several copies in one rack: {}", scope.groups.size(),
                  format_names("rack", shared_racks)),
      usable_racks.size() >= copy_count
          ? "run `twinblock cluster rebalance`; if this remains, add drives in the other racks"
          : "start or add a target in another rack and run `twinblock cluster rebalance`, or remove `rack` "
            "from the "
            "targets if there is no other",
      scope);
}

}  // namespace twinblock::manager
