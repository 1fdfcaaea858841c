#include "manager/maintenance_service.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "base/checksum.h"
#include "base/quoted_text.h"
#include "base/simulation_hooks.h"
#include "base/size.h"
#include "manager/groups/late_writes.h"
#include "manager/groups/needed_drives.h"
#include "manager/groups/omitted_data.h"
#include "manager/groups/replica_trust.h"
#include "manager/groups/unreadable_blocks.h"
#include "manager/health/drive_erasure.h"
#include "manager/placement/stripe_positions.h"
#include "manager/volumes/node_service.h"
#include "protocol/erasure_messages.h"
#include "protocol/group_record.h"
#include "protocol/names.h"
#include "protocol/status_states.h"

namespace twinblock::manager {
namespace {

constexpr uint32_t kMaxDeferralSeconds = 7 * 24 * 3600;

std::string describe_group(const Group& group) {
  return fmt::format("group {} (volume {})", group.get_active().group_id(),
                     group.volumes.begin()->second->get_name());
}

// Also true if the manager only lacks contact with it. A failed, hung, sealed or missing drive of a running
// target must not prevent the restart that repairs it.
bool may_be_serving(const Drive& drive) {
  if (drive.shard == nullptr)
    return drive.target->shards.empty() || drive.availability == Availability::kUnknown;
  return drive.report.health() == pb::DRIVE_HEALTH_OK && !drive.is_stopped();
}

Status check_omitted_data(const Group& group, const Drive& drive, DriveList unusable_drives) {
  for (const ReplicaAssignment& other : group.assignments) {
    if (has_omitted_data(group, other)) unusable_drives.push_back(other.drive);
  }
  if (may_evict(group, unusable_drives)) return {};
  return make_error(
      ErrorCode::kBusy,
      "target {} has the only copy of some blocks of {}, because its mirror is full; free space, and "
      "wait with `twinblock cluster wait`",
      drive.target->get_name(), describe_group(group));
}

// Fails if a group would have no running in_sync replica on an intact drive once `drives` and all stopping
// drives are gone.
Status check_last_copies(const DriveList& drives) {
  for (const Drive* drive : drives) {
    for (const auto& [id, group] : drive->groups) {
      const ReplicaAssignment& assignment = *group->find_assignment(drive->get_uuid());
      if (!group->has_data() || !may_be_serving(*drive)) continue;
      if (!group->is_eligible(assignment)) {
        // A replica that has rejoined still has the blocks that its mirror has omitted.
        if (assignment.is_running() && assignment.stored->was_in_sync() && has_omitted_data(*group))
          TWINBLOCK_RETURN_IF_ERROR(check_omitted_data(*group, *drive, drives));
        continue;
      }
      DriveList unusable_drives = drives;
      for (const ReplicaAssignment& other : group->assignments) {
        if (group->is_eligible(other) && other.drive->report.has_mass_corruption() && other.drive != drive)
          unusable_drives.push_back(other.drive);
      }
      if (may_evict(*group, unusable_drives)) {
        TWINBLOCK_RETURN_IF_ERROR(check_omitted_data(*group, *drive, std::move(unusable_drives)));
        continue;
      }
      if (may_evict(*group, drives)) {
        return make_error(ErrorCode::kBusy,
                          "target {} may hold the last intact copy of {}, because a drive of {} is "
                          "corrupted; wait until `twinblock cluster status` no longer lists that",
                          drive->target->get_name(), describe_group(*group),
                          unusable_drives.back()->target->get_name());
      }
      return make_error(
          ErrorCode::kBusy,
          "target {} holds the last in_sync copy of {}; wait until `twinblock cluster wait` succeeds",
          drive->target->get_name(), describe_group(*group));
    }
  }
  return {};
}

// A write needs two targets (G1). A cluster of two could never stop one, and a restart is short. The request
// of a target itself precedes an exit that no refusal prevents.
Status check_remaining_targets(const ClusterState& state, const pb::ChangeTarget& request,
                               const DriveList& drives) {
  const auto is_running = [](const Drive* drive) {
    return drive->is_reachable() && !drive->stored->is_stopping();
  };
  if (state.targets.size() <= 2 || state.volumes.empty() || request.is_restart() ||
      request.incarnation() != 0 || std::ranges::none_of(drives, is_running))
    return {};
  int remaining_count = 0;
  std::vector<std::string_view> absent_names;
  for (const auto& [name, target] : state.targets) {
    auto running_drives = target.drives | std::views::values | std::views::filter(is_running);
    if (running_drives.empty()) absent_names.push_back(name);
    remaining_count += std::ranges::any_of(
        running_drives, [&](const Drive* drive) { return std::ranges::count(drives, drive) == 0; });
  }
  if (remaining_count >= 2) return {};
  return make_error(ErrorCode::kBusy, "writes need 2 targets, and only {} would remain; {}", remaining_count,
                    absent_names.empty()
                        ? "stop fewer targets"
                        : fmt::format("bring back {} first", fmt::join(absent_names, " or ")));
}

// Whether the groups of the drive serve without it.
bool is_vacated(const Drive* drive) {
  return !may_be_serving(*drive) || std::ranges::all_of(drive->groups, [&](const auto& entry) {
    const Group& group = *entry.second;
    return !group.has_data() ||
           (group.health == Health::kUnavailable && get_wait_cause(group) != pb::WAIT_CAUSE_RECOVERING) ||
           (!is_named(group, *drive) && group.is_serving());
  });
}

Status check_removal(const Drive& drive, bool is_assumed_lost) {
  for (const Group* group : list_dependent_groups(drive)) {
    std::string_view remedy;
    if (group->health == Health::kUnavailable) {
      remedy = "the group is unavailable, so keep the drive and follow `twinblock cluster status`";
    } else if (is_named(*group, drive)) {
      remedy = "drain it first";
    } else if (is_assumed_lost) {
      continue;
    } else if (group->health == Health::kOk) {
      remedy =
          "it may hold the last intact copy of an unreadable block, so bring it back, or pass --assume-lost "
          "if it is lost permanently";
    } else {
      remedy =
          "the group lacks a copy, so wait until `twinblock cluster wait` succeeds, or pass --assume-lost if "
          "the drive is lost permanently";
    }
    return make_error(ErrorCode::kBusy, "{} depends on drive {} of target {}; {}", describe_group(*group),
                      quote_text(drive.stored->path()), drive.target->get_name(), remedy);
  }
  return {};
}

}  // namespace

Status bind_command_to_drives(CommandExecution execution, const DriveList& drives) {
  std::string identities;
  for (const Drive* drive : drives)
    identities += fmt::format("{} {} ", drive->get_uuid(), drive->stored->incarnation());
  const uint32_t checksum = compute_crc32c(to_bytes(identities));
  if (!execution.is_resumed) execution.record.set_object_version(checksum);
  if (execution.record.object_version() == checksum) return {};
  return make_unknown_outcome_error("a target has restarted or its drives have changed since");
}

Result<Target*> MaintenanceService::find_target(const std::string& name) {
  TWINBLOCK_RETURN_IF_ERROR(validate_name("target", name));
  const auto target = state_.targets.find(name);
  if (target == state_.targets.end())
    return make_error(ErrorCode::kNotFound, "target {} does not exist", name);
  return &target->second;
}

Status MaintenanceService::select_additional_drives(const pb::ChangeTarget& request, DriveList& drives) {
  for (const std::string& name : request.additional_target_names()) {
    if (!request.drive().empty() ||
        (request.action() != pb::TARGET_ACTION_PREPARE_STOP && request.action() != pb::TARGET_ACTION_DRAIN))
      return {ErrorCode::kInvalidArgument,
              "additional_target_names requires a stop or drain of whole targets"};
    const Result<Target*> target = find_target(name);
    if (!target.is_ok()) return target.get_status();
    if (std::ranges::count(drives, *target, &Drive::target) > 0) continue;
    for (const auto& [uuid, drive] : (*target)->drives) drives.push_back(drive);
  }
  return {};
}

Result<DriveList> MaintenanceService::select_drives(const pb::ChangeTarget& request) {
  const Result<Target*> target = find_target(request.target_name());
  if (!target.is_ok()) return target.get_status();
  // The delayed request of a process that has exited would exclude its successor for the whole deferral.
  for (const auto& [index, shard] : (*target)->shards) {
    if (request.incarnation() == 0 || request.incarnation() == shard->incarnation) continue;
    return make_error(ErrorCode::kNotFound, "target {} runs as incarnation {}, not {}", request.target_name(),
                      shard->incarnation, request.incarnation());
  }
  DriveList drives;
  for (const auto& [uuid, drive] : (*target)->drives) {
    if (request.drive().empty() || request.drive() == uuid || request.drive() == drive->stored->path()) {
      drives.push_back(drive);
    }
  }
  TWINBLOCK_RETURN_IF_ERROR(select_additional_drives(request, drives));
  if (request.drive().empty()) return drives;
  // A replaced drive shares its path with its successor. Only the absent one can be removed.
  if (drives.size() > 1) {
    const bool is_removal = request.action() == pb::TARGET_ACTION_REMOVE;
    std::erase_if(drives, [&](const Drive* drive) { return (drive->shard != nullptr) == is_removal; });
  }
  if (!drives.empty()) return drives;
  return make_error(ErrorCode::kNotFound, "target {} has no drive with the UUID or path {}",
                    request.target_name(), quote_text(request.drive()));
}

Task<Result<pb::AdminReply>> MaintenanceService::change_target(pb::ChangeTarget request,
                                                               CommandExecution execution) {
  const auto drives = select_drives(request);
  TWINBLOCK_CO_RETURN_IF_ERROR(bind_command_to_drives(execution, drives.is_ok() ? *drives : DriveList()));
  if (!drives.is_ok()) co_return drives.get_status();
  Result<std::string> message = make_error(ErrorCode::kInvalidArgument, "target action {} is unknown",
                                           static_cast<int>(request.action()));
  if (request.action() == pb::TARGET_ACTION_PREPARE_STOP) {
    message = co_await prepare_stop(request, execution.is_resumed);
  } else if (request.action() == pb::TARGET_ACTION_DRAIN) {
    message = drain_drives(*drives);
  } else if (request.action() == pb::TARGET_ACTION_RESUME && request.cancels_only_stop()) {
    for (Drive* drive : *drives) cancel_stop(*drive);
    message = fmt::format("the stop of target {} is cancelled", request.target_name());
  } else if (request.action() == pb::TARGET_ACTION_RESUME) {
    resume_drives(*drives);
    message =
        fmt::format("{} drives of target {} accept replicas again", drives->size(), request.target_name());
  } else if (request.action() == pb::TARGET_ACTION_REMOVE) {
    message = remove_drives(request, *drives);
  } else if (request.action() == pb::TARGET_ACTION_ERASE) {
    message = co_await erase_drives(state_, outbox_, *drives, request.is_assumed_lost());
  }
  if (!message.is_ok()) co_return message.get_status();
  spdlog::info("{}", *message);
  pb::AdminReply reply;
  reply.set_message(*message);
  co_return reply;
}

void MaintenanceService::add_restart_states(pb::ClusterStatus& status) const {
  for (pb::TargetStatus& entry : *status.mutable_targets()) {
    const Target& target = state_.targets.at(entry.id());
    entry.set_last_host(target.stored->last_host());
    entry.set_is_silent(parse_target_state(entry.state()) == TargetState::kDown &&
                        (target.stored->may_be_running() || !target.shards.empty()));
    entry.set_is_restart_pending(std::ranges::any_of(target.drives, [](const auto& drive) {
      const pb::StoredDrive& stored = *drive.second->stored;
      return stored.is_stopping() && stored.incarnation() != 0 &&
             stored.restarting_incarnation() == stored.incarnation();
    }));
  }
}

void MaintenanceService::cancel_stop(Drive& drive) {
  if (!drive.stored->is_stopping()) return;
  state_.edit_drive(drive).set_is_stopping(false);
  detector_.update_availability(drive);
  state_.should_wake_incomplete_groups = true;
}

// All drives are marked in one step, so that none of them becomes the replacement of another.
Task<Result<std::string>> MaintenanceService::prepare_stop(pb::ChangeTarget request, bool is_resumed) {
  if (request.deferral_seconds() > kMaxDeferralSeconds) {
    co_return make_error(ErrorCode::kInvalidArgument, "a deferral of {} s exceeds the limit of 7 days",
                         request.deferral_seconds());
  }
  const TimePoint deadline = state_.environment.get_time() + kRequestTimeout;
  std::set<std::string> marked_uuids;
  for (bool is_first_pass = true;; is_first_pass = false) {
    const auto drives = select_drives(request);
    if (!drives.is_ok()) co_return drives.get_status();
    // Another failure can make this target the last copy while its epochs change.
    Status status = check_last_copies(*drives);
    if (status.is_ok() && is_first_pass)
      TWINBLOCK_CO_RETURN_IF_ERROR(check_remaining_targets(state_, request, *drives));
    if (status.is_ok() && state_.environment.get_time() >= deadline) {
      status = make_error(ErrorCode::kTimeout, "the groups of target {} did not move in time",
                          request.target_name());
    }
    for (Drive* drive : *drives) {
      if (!status.is_ok()) {
        // The stop that an earlier command has completed stays in effect.
        if (marked_uuids.contains(drive->get_uuid()) ||
            (drive->is_reachable() &&
             (is_resumed || !is_vacated(drive) || !check_last_copies({drive}).is_ok())))
          cancel_stop(*drive);
      } else if (is_first_pass) {
        if (!drive->stored->is_stopping()) marked_uuids.insert(drive->get_uuid());
        if (request.deferral_seconds() != 0 || !drive->stored->is_stopping())
          state_.edit_drive(*drive).set_stop_deferral_seconds(request.deferral_seconds());
        // An operator's stop outlasts a restart. The target's own request is part of either.
        if (!drive->stored->is_stopping() || (!request.is_restart() && request.incarnation() == 0))
          state_.edit_drive(*drive).set_restarting_incarnation(
              request.is_restart() ? drive->stored->incarnation() : 0);
        state_.edit_drive(*drive).set_is_stopping(true);
        drive->stop_deadline = state_.get_time() + drive->get_stop_deferral();
        detector_.update_availability(*drive);
      }
    }
    if (!status.is_ok()) co_return status;
    if (std::ranges::all_of(*drives, is_vacated)) {
      mark_coverage("manager_prepared_stop");
      co_return fmt::format("target {} can be stopped", request.target_name());
    }
    co_await state_.group_changes.wait(deadline);
  }
}

// The replicas of an absent drive are replaced, not moved, so its drain needs no space.
Status MaintenanceService::check_drain_space(DriveList drives) {
  if (std::ranges::none_of(drives, &Drive::is_reachable)) return {};
  std::erase_if(drives, [](const Drive* drive) { return drive->stored->is_draining(); });
  const auto set_draining = [&](bool is_draining) {
    for (Drive* drive : drives) {
      state_.edit_drive(*drive).set_is_draining(is_draining);
      state_.update_placeability(*drive);
    }
  };
  set_draining(true);
  const std::vector<const Group*> groups = mover_.find_undrainable_groups();
  set_draining(false);
  if (groups.empty()) return {};
  uint64_t used_bytes = 0;
  uint64_t provisioned_bytes = 0;
  for (const Group* group : groups) {
    used_bytes += group->used_bytes;
    provisioned_bytes += group->provisioned_bytes;
  }
  const DriveList members = list_allocated_drives(*groups.front());
  const bool spans_racks = count_racks(members) > 1 && std::ranges::any_of(members, [](const Drive* member) {
                             return !member->target->stored->rack().empty();
                           });
  return make_error(
      ErrorCode::kNoSpace,
      "the other drives lack the space for {} replicas with {} used and {} provisioned, such as "
      "that of {}{}; add drives or delete data first",
      groups.size(), format_size(used_bytes), format_size(provisioned_bytes), describe_group(*groups.front()),
      spans_racks ? ", whose copies must stay in different racks" : "");
}

Result<std::string> MaintenanceService::drain_drives(const DriveList& drives) {
  std::set<std::string_view> remaining_targets;
  for (const auto& [key, drive] : state_.placeable_drives) {
    if (std::ranges::count(drives, drive) > 0) continue;
    remaining_targets.insert(drive->target->get_name());
  }
  uint32_t replica_count = 0;
  for (const Drive* drive : drives) {
    for (const Group* group : list_dependent_groups(*drive)) {
      ++replica_count;
      if (holds_last_damaged_copy(*group, *drive)) {
        return make_error(ErrorCode::kBusy,
                          "{} has damaged blocks that may be readable again only on drive {} of target {}; "
                          "list them with `twinblock volume verify`, and overwrite or discard them first",
                          describe_group(*group), quote_text(drive->stored->path()),
                          drive->target->get_name());
      }
      // The destination cannot be on the source's target, because both are replicas during the move.
      const auto other_target_count =
          std::ssize(remaining_targets) -
          (is_named(*group, *drive) ? remaining_targets.count(drive->target->get_name()) : 0);
      if (std::cmp_greater_equal(other_target_count, group->get_copy_count())) continue;
      return make_error(ErrorCode::kNoSpace,
                        "{} needs {} other targets, but only {} are up; add a target first",
                        describe_group(*group), group->get_copy_count(), other_target_count);
    }
  }
  TWINBLOCK_RETURN_IF_ERROR(check_drain_space(drives));
  for (Drive* drive : drives) {
    state_.edit_drive(*drive).set_is_draining(true);
    detector_.update_availability(*drive);
    state_.should_wake_incomplete_groups = true;  // They may be waiting for this drive (R6).
  }
  return fmt::format("draining {} replicas from {} drives", replica_count, drives.size());
}

void MaintenanceService::resume_drives(const DriveList& drives) {
  for (Drive* drive : drives) {
    state_.edit_drive(*drive).set_is_draining(false);
    state_.edit_drive(*drive).set_is_slow(false);
    state_.edit_drive(*drive).set_is_stopping(false);
    drive->failure_history = {};
    drive->quarantined_until = drive->excluded_until = drive->target->excluded_until = {};
    detector_.update_availability(*drive);
  }
  state_.should_wake_incomplete_groups = true;
}

Result<std::string> MaintenanceService::remove_drives(const pb::ChangeTarget& request,
                                                      const DriveList& drives) {
  Target& target = state_.targets.at(request.target_name());
  for (const Drive* drive : drives) {
    TWINBLOCK_RETURN_IF_ERROR(check_removal(*drive, request.is_assumed_lost()));
    if (request.is_assumed_lost() || !has_known_late_writes(state_, *drive)) continue;
    return make_error(ErrorCode::kBusy,
                      "drive {} has late writes; follow `twinblock cluster status`, or pass --assume-lost",
                      quote_text(drive->stored->path()));
  }
  const bool is_whole_target = request.drive().empty();
  if (is_whole_target ? !target.shards.empty() : std::ranges::any_of(drives, &Drive::shard)) {
    return make_error(ErrorCode::kBusy, "target {} is running and would register again; {}",
                      target.get_name(),
                      is_whole_target ? "stop it first" : "reload or restart it without the drive first");
  }
  const bool is_erased =
      std::ranges::all_of(drives, [](const Drive* drive) { return drive->stored->is_erased(); });
  const std::string remark = is_erased ? "" : fmt::format("; {}", kRemainingDataRemark);
  for (Drive* drive : drives) {
    // Only empty groups can still name the drive. They get a new epoch when a target is up.
    for (const auto& [id, group] : drive->groups) {
      if (!is_named(*group, *drive)) continue;
      pb::GroupRecord record = group->get_active();
      record.clear_replicas();
      state_.set_active_record(*group, std::move(record));
      group->pending.reset();
      state_.edit_group(*group).last_epoch += 1;
      state_.wake_group(*group);
    }
    state_.remove_drive(*drive);
  }
  state_.should_wake_incomplete_groups = true;
  if (is_whole_target) {
    state_.remove_target(target);
    return fmt::format("target {} is removed{}", request.target_name(), remark);
  }
  return fmt::format("drive {} of target {} is removed{}", quote_text(request.drive()), request.target_name(),
                     remark);
}

pb::AdminReply MaintenanceService::start_rebalance() {
  mover_.start_rebalance();
  pb::AdminReply reply;
  if (state_.cluster->is_rebalancing()) {
    reply.set_message(fmt::format("moving about {} replicas", count_pending_moves()));
  } else {
    const std::string obstacle = mover_.find_rebalance_obstacle();
    const char* result = state_.incomplete_groups.empty()
                             ? "the drives are balanced"
                             : "no replica can move before the rebuild has ended";
    reply.set_message(obstacle.empty() ? result : obstacle);
    reply.mutable_rebalance_plan()->set_obstacle(obstacle);
  }
  return reply;
}

pb::AdminReply MaintenanceService::plan_rebalance() {
  pb::AdminReply reply;
  *reply.mutable_rebalance_plan() = mover_.plan_rebalance();
  return reply;
}

pb::AdminReply MaintenanceService::cancel_rebalance() {
  pb::AdminReply reply;
  reply.set_message("no rebalance is running");
  if (!state_.cluster->is_rebalancing()) return reply;
  mover_.end_rebalance();
  state_.edit_cluster().set_is_rebalance_cancelled(true);
  reply.set_message("the rebalance is cancelled; the moves that have started will finish");
  return reply;
}

}  // namespace twinblock::manager
