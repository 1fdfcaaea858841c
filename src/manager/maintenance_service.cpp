#include "manager/maintenance_service.h"

#include <spdlog/spdlog.h>

#include <cmath>

#include "base/checksum.h"
#include "base/simulation_hooks.h"
#include "manager/groups/replica_trust.h"
#include "manager/volumes/node_service.h"
#include "protocol/group_record.h"
#include "protocol/names.h"

namespace twinblock::manager {
namespace {

constexpr uint32_t kMaxMovesPerDrive = 2;
// Rebalancing leaves differences below this fraction of the mean load.
constexpr double kBalanceTolerance = 0.05;

bool is_named(const Group& group, const Drive& drive) {
  return find_replica(group.get_active(), drive.get_uuid()) != nullptr ||
         (group.pending && find_replica(*group.pending, drive.get_uuid()) != nullptr);
}

std::string describe_group(const Group& group) {
  return fmt::format("group {} (volume {})", group.get_active().group_id(),
                     group.volumes.begin()->second->get_name());
}

// Fails if a group would have no running in_sync replica once `drives` and all stopping drives are gone.
Status check_last_copies(const DriveList& drives) {
  for (const Drive* drive : drives) {
    for (const auto& [id, group] : drive->groups) {
      const ReplicaAssignment& assignment = *group->find_assignment(drive->get_uuid());
      if (!group->has_data() || !drive->is_reachable() || !group->is_eligible(assignment)) continue;
      if (may_evict(*group, drives)) continue;
      return make_error(
          ErrorCode::kBusy,
          "target {} holds the last in_sync copy of {}; wait until `twinblock cluster wait` succeeds",
          drive->target->get_name(), describe_group(*group));
    }
  }
  return {};
}

// Whether the groups of the drive serve without it.
bool is_vacated(const Drive* drive) {
  return !drive->is_reachable() || std::ranges::all_of(drive->groups, [&](const auto& entry) {
    const Group& group = *entry.second;
    return !group.has_data() || group.health == Health::kUnavailable ||
           (!is_named(group, *drive) && group.is_serving());
  });
}

bool shares_rack_with_mirror(const Group& group, const Drive& drive) {
  return std::ranges::any_of(group.allocations, [&](const Group::DriveAllocation& allocation) {
    return allocation.drive != &drive && share_rack(*allocation.drive, drive);
  });
}

uint32_t count_running_moves(const Drive& source) {
  return std::ranges::count_if(
      source.groups, [&](const auto& entry) { return entry.second->stored->move_source == &source; });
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

bool has_replicas(const Drive& drive) {
  return std::ranges::any_of(drive.groups, [&](const auto& entry) {
    return !entry.second->volumes.empty() && is_named(*entry.second, drive);
  });
}

Result<DriveList> MaintenanceService::select_drives(const pb::ChangeTarget& request) {
  TWINBLOCK_RETURN_IF_ERROR(validate_name("target", request.target_name()));
  const auto target = state_.targets.find(request.target_name());
  if (target == state_.targets.end()) {
    return make_error(ErrorCode::kNotFound, "target {} does not exist", request.target_name());
  }
  // The delayed request of a process that has exited would exclude its successor for kMaxStopTime.
  for (const auto& [index, shard] : target->second.shards) {
    if (request.incarnation() == 0 || request.incarnation() == shard->incarnation) continue;
    return make_error(ErrorCode::kNotFound, "target {} runs as incarnation {}, not {}", request.target_name(),
                      shard->incarnation, request.incarnation());
  }
  DriveList drives;
  for (const auto& [uuid, drive] : target->second.drives) {
    if (request.drive().empty() || request.drive() == uuid || request.drive() == drive->stored->path()) {
      drives.push_back(drive);
    }
  }
  if (request.drive().empty()) return drives;
  // A replaced drive shares its path with its successor. Only the absent one can be removed.
  if (drives.size() > 1) {
    const bool is_removal = request.action() == pb::TARGET_ACTION_REMOVE;
    std::erase_if(drives, [&](const Drive* drive) { return (drive->shard != nullptr) == is_removal; });
  }
  if (!drives.empty()) return drives;
  return make_error(ErrorCode::kNotFound, "target {} has no drive with the UUID or path {:?}",
                    request.target_name(), request.drive());
}

Task<Result<pb::AdminReply>> MaintenanceService::change_target(pb::ChangeTarget request,
                                                               CommandExecution execution) {
  const auto drives = select_drives(request);
  TWINBLOCK_CO_RETURN_IF_ERROR(bind_command_to_drives(execution, drives.is_ok() ? *drives : DriveList()));
  if (!drives.is_ok()) co_return drives.get_status();
  Result<std::string> message = make_error(ErrorCode::kInvalidArgument, "target action {} is unknown",
                                           static_cast<int>(request.action()));
  if (request.action() == pb::TARGET_ACTION_PREPARE_STOP) {
    message = co_await prepare_stop(request);
  } else if (request.action() == pb::TARGET_ACTION_DRAIN) {
    message = drain_drives(*drives);
  } else if (request.action() == pb::TARGET_ACTION_RESUME) {
    resume_drives(*drives);
    message =
        fmt::format("{} drives of target {} accept replicas again", drives->size(), request.target_name());
  } else if (request.action() == pb::TARGET_ACTION_REMOVE) {
    message = remove_drives(request, *drives);
  }
  if (!message.is_ok()) co_return message.get_status();
  spdlog::info("{}", *message);
  pb::AdminReply reply;
  reply.set_message(*message);
  co_return reply;
}

Task<Result<std::string>> MaintenanceService::prepare_stop(pb::ChangeTarget request) {
  const TimePoint deadline = state_.environment.get_time() + kRequestTimeout;
  for (bool is_first_pass = true;; is_first_pass = false) {
    const auto drives = select_drives(request);
    if (!drives.is_ok()) co_return drives.get_status();
    // Another failure can make this target the last copy while its epochs change.
    Status status = check_last_copies(*drives);
    if (status.is_ok() && state_.environment.get_time() >= deadline) {
      status = make_error(ErrorCode::kTimeout, "the groups of target {} did not move in time",
                          request.target_name());
    }
    for (Drive* drive : *drives) {
      if (status.is_ok() ? !is_first_pass : !drive->stored->is_stopping() || !drive->is_reachable()) continue;
      state_.edit_drive(*drive).set_is_stopping(status.is_ok());
      drive->stop_deadline = state_.get_time() + kMaxStopTime;
      detector_.update_availability(*drive);
    }
    if (!status.is_ok()) co_return status;
    if (std::ranges::all_of(*drives, is_vacated)) {
      mark_coverage("manager_prepared_stop");
      co_return fmt::format("target {} can be stopped", request.target_name());
    }
    co_await state_.group_changes.wait(deadline);
  }
}

Result<std::string> MaintenanceService::drain_drives(const DriveList& drives) {
  std::set<std::string_view> remaining_targets;
  double free_bytes = 0;
  for (const auto& [key, drive] : state_.placeable_drives) {
    if (std::ranges::count(drives, drive) > 0) continue;
    remaining_targets.insert(drive->target->get_name());
    free_bytes += std::max(0.0, 1 - key.first) / get_load(*drive, 1);
  }
  uint32_t replica_count = 0;
  for (const Drive* drive : drives) {
    for (const auto& [id, group] : drive->groups) {
      if (group->volumes.empty() || !is_named(*group, *drive)) continue;
      ++replica_count;
      free_bytes -= static_cast<double>(group->provisioned_bytes);
      // The destination cannot be on the source's target, because both are replicas during the move.
      const auto other_target_count =
          std::ssize(remaining_targets) - remaining_targets.count(drive->target->get_name());
      if (std::cmp_greater_equal(other_target_count, group->get_copy_count())) continue;
      return make_error(ErrorCode::kNoSpace,
                        "{} needs {} other targets, but only {} are up; add a target first",
                        describe_group(*group), group->get_copy_count(), other_target_count);
    }
  }
  if (free_bytes < 0) {
    return make_error(ErrorCode::kNoSpace,
                      "the other drives lack {:.0f} MiB for these replicas; add drives first",
                      std::ceil(-free_bytes / (1 << 20)));
  }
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
    for (const auto& [id, group] : drive->groups) {
      if (group->volumes.empty() || (!is_named(*group, *drive) && group->health != Health::kUnavailable))
        continue;
      return make_error(ErrorCode::kBusy, "{} depends on drive {:?} of target {}; {}", describe_group(*group),
                        drive->stored->path(), target.get_name(),
                        group->health == Health::kUnavailable ? "bring the drive back, or salvage the volume"
                                                              : "drain it first");
    }
  }
  const bool is_whole_target = request.drive().empty();
  if (is_whole_target ? !target.shards.empty() : std::ranges::any_of(drives, &Drive::shard)) {
    return make_error(ErrorCode::kBusy, "target {} is running and would register again; {}",
                      target.get_name(),
                      is_whole_target ? "stop it first" : "restart it without the drive first");
  }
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
    return fmt::format("target {} is removed", request.target_name());
  }
  return fmt::format("drive {:?} of target {} is removed", request.drive(), request.target_name());
}

pb::AdminReply MaintenanceService::start_rebalance() {
  state_.edit_cluster().set_is_rebalancing(true);
  start_moves();
  pb::AdminReply reply;
  reply.set_message(state_.cluster->is_rebalancing()
                        ? fmt::format("moving about {} replicas", count_pending_moves())
                        : "the drives are balanced");
  return reply;
}

void MaintenanceService::start_moves() {
  if (state_.is_starting) return;
  for (auto& [uuid, drive] : state_.drives) {
    if (!drive.stored->is_draining() || drive.replica_count == 0) continue;
    move_groups(drive, [](const Group& /*group*/, const Drive& /*destination*/) { return true; });
  }
  if (state_.cluster->is_rebalancing() && !continue_rebalance()) {
    state_.edit_cluster().set_is_rebalancing(false);
  }
}

bool MaintenanceService::move_groups(
    Drive& source, const std::function<bool(const Group&, const Drive& destination)>& is_useful) {
  uint32_t move_count = count_running_moves(source);
  bool is_waiting = false;
  for (const auto& [id, group] : source.groups) {
    if (move_count >= kMaxMovesPerDrive) break;
    if (!group->has_data() || group->stored->move_source != nullptr ||
        state_.incomplete_groups.contains(id) || !is_named(*group, source) || !group->is_serving()) {
      continue;
    }
    Drive* destination = placement_.choose_move_destination(*group, source);
    if (destination == nullptr || !is_useful(*group, *destination)) continue;
    if (destination->incoming_copy_count >= kMaxMovesPerDrive) {
      is_waiting = true;
      continue;
    }
    mark_coverage("manager_move");
    GroupMetadata& metadata = state_.edit_group(*group);
    metadata.move_source = &source;
    metadata.move_destination = destination;
    state_.add_assignment(*group, *destination);
    // Charged now, so that the next choice sees it.
    state_.update_allocations(*group);
    std::vector<Group::DriveAllocation> allocations = group->allocations;
    allocations.push_back({destination, true});
    state_.set_allocations(*group, std::move(allocations), group->provisioned_bytes);
    state_.wake_group(*group);
    ++move_count;
  }
  return is_waiting || move_count > 0;
}

double MaintenanceService::get_load(const Drive& drive, uint64_t size_bytes) const {
  return static_cast<double>(size_bytes) /
         (static_cast<double>(drive.stored->capacity_bytes()) * state_.options.overcommit_ratio);
}

double MaintenanceService::get_mean_load() const {
  double total_load = 0;
  for (const auto& [key, drive] : state_.placeable_drives) total_load += key.first;
  return total_load / static_cast<double>(std::max<size_t>(state_.placeable_drives.size(), 1));
}

// Every move that improves the balance lowers the sum of the squared loads, so this ends.
bool MaintenanceService::continue_rebalance() {
  const double tolerance = kBalanceTolerance * get_mean_load();
  DriveList sources;
  for (const auto& [key, drive] : state_.placeable_drives) sources.push_back(drive);
  bool is_moving = false;
  for (auto entry = sources.rbegin(); entry != sources.rend(); ++entry) {
    Drive& source = **entry;
    const auto is_useful = [&](const Group& group, const Drive& destination) {
      const double group_load =
          std::max(get_load(source, group.provisioned_bytes), get_load(destination, group.provisioned_bytes));
      return source.load_key->first - destination.load_key->first > std::max(1.5 * group_load, tolerance) ||
             (shares_rack_with_mirror(group, source) &&
              placement_.has_enough_racks(group.get_active().copy_count()));
    };
    const bool is_overloaded =
        source.load_key->first - state_.placeable_drives.begin()->first.first > tolerance;
    const bool has_rack_violation = std::ranges::any_of(
        source.groups, [&](const auto& group) { return shares_rack_with_mirror(*group.second, source); });
    is_moving |= is_overloaded || has_rack_violation ? move_groups(source, is_useful)
                                                     : count_running_moves(source) > 0;
  }
  return is_moving;
}

uint32_t MaintenanceService::count_pending_moves() const {
  const double mean_load = get_mean_load();
  double move_count = 0;
  for (const auto& [uuid, drive] : state_.drives) {
    if (drive.stored->is_draining()) {
      move_count += static_cast<double>(std::ranges::count_if(drive.groups, [&](const auto& entry) {
        return !entry.second->volumes.empty() && is_named(*entry.second, drive);
      }));
    } else if (state_.cluster->is_rebalancing() && drive.load_key) {
      const double load = drive.load_key->first;
      move_count +=
          count_running_moves(drive) + (load > mean_load ? drive.replica_count * (1 - mean_load / load) : 0);
    }
  }
  return std::max<uint32_t>(static_cast<uint32_t>(move_count), state_.cluster->is_rebalancing() ? 1 : 0);
}

}  // namespace twinblock::manager
