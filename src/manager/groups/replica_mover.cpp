#include "manager/groups/replica_mover.h"

#include "base/simulation_hooks.h"
#include "manager/groups/local_move.h"
#include "manager/groups/unreadable_blocks.h"
#include "manager/placement/stripe_positions.h"

namespace twinblock::manager {
namespace {

// A drive is filling if it is above kMinFillThreshold, and exceeds the mean used fraction by
// kFillToleranceShare of the mean free fraction, and at least by kMinFillTolerance.
constexpr double kFillToleranceShare = 0.25;
constexpr double kMinFillTolerance = 0.02;
// A rebalance waits this long for a drive that has become unusable during it.
constexpr Duration kAbsentDestinationTimeout = 60s;
// Below this fraction of a drive's limits, a drain chooses each destination when its move starts.
constexpr double kTightDrainFraction = 0.9;
// These bound the time of one call.
constexpr size_t kMaxFillingSourceCount = 32;
constexpr int kMaxBalanceMoveCount = 32;
constexpr int kMaxPlannedMoveCount = 100;

uint32_t count_running_moves(const Drive& source) {
  return std::ranges::count_if(source.groups, [&](const auto& entry) {
    return entry.second->stored->move_source == &source || is_moving_locally(*entry.second, source);
  });
}

DriveList list_fullest_drives_first(const ClusterState& state) {
  DriveList drives;
  for (const auto& [key, drive] : state.placeable_drives) drives.push_back(drive);
  std::ranges::reverse(drives);
  return drives;
}

bool is_nearly_full(const ClusterState& state, const Drive& drive) {
  const double limit_bytes =
      state.options.overcommit_ratio * static_cast<double>(drive.stored->capacity_bytes());
  return static_cast<double>(drive.provisioned_bytes) > kTightDrainFraction * limit_bytes ||
         get_projected_fraction(drive) > kTightDrainFraction * kFullFraction;
}

// Charges groups to other drives as if they had moved, until it is destroyed.
class SimulatedMoves {
 public:
  explicit SimulatedMoves(ClusterState& state) : state_(state) {}
  SimulatedMoves(const SimulatedMoves&) = delete;
  SimulatedMoves& operator=(const SimulatedMoves&) = delete;

  ~SimulatedMoves() {
    for (auto& [id, allocations] : original_allocations_) {
      Group& group = *state_.find_group(to_integer(id));
      state_.set_allocations(group, std::move(allocations), group.provisioned_bytes);
    }
  }

  void move_group(Group& group, const Drive& source, Drive& destination) {
    std::vector<Group::DriveAllocation> allocations = group.allocations;
    original_allocations_.emplace(group.get_id(), allocations);
    std::ranges::find(allocations, &source, &Group::DriveAllocation::drive)->drive = &destination;
    state_.set_allocations(group, std::move(allocations), group.provisioned_bytes);
  }

 private:
  ClusterState& state_;
  std::map<GroupId, std::vector<Group::DriveAllocation>> original_allocations_;
};

std::pair<uint64_t, uint64_t> get_pool_versions(const ClusterState& state) {
  return {state.capacity_version, state.cluster->last_volume_id()};
}

pb::PlannedMove describe_move(const Group& group, const Drive& source, const Drive& destination) {
  pb::PlannedMove move;
  move.set_group_id(to_integer(group.get_id()));
  move.set_source_target(source.target->get_name());
  move.set_source_drive_uuid(source.get_uuid());
  move.set_destination_target(destination.target->get_name());
  move.set_destination_drive_uuid(destination.get_uuid());
  move.set_used_bytes(group.used_bytes);
  return move;
}

}  // namespace

bool is_named(const Group& group, const Drive& drive) {
  return find_replica(group.get_active(), drive.get_uuid()) != nullptr ||
         (group.pending && find_replica(*group.pending, drive.get_uuid()) != nullptr);
}

void ReplicaMover::start_moves() {
  if (state_.is_starting) return;
  std::erase_if(drain_plan_, [this](const auto& entry) {
    const auto source = state_.drives.find(entry.first.second);
    return source == state_.drives.end() || !source->second.stored->is_draining() ||
           !source->second.groups.contains(entry.first.first);
  });
  for (auto& entry : state_.drives) {
    Drive& drive = entry.second;
    drive.is_drain_blocked = drive.is_drain_awaiting_repair = false;
    if (!drive.should_move_replicas() || drive.replica_count == 0) continue;
    bool lacks_destination = false;
    const bool is_moving = move_groups(drive, [&](const Group& group) {
      Drive* destination = choose_drain_destination(group, drive);
      lacks_destination |= destination == nullptr;
      return destination;
    });
    drive.is_drain_blocked = drive.stored->is_draining() && lacks_destination && !is_moving;
    drive.is_drain_awaiting_repair = drive.stored->is_draining() && !is_moving &&
                                     std::ranges::any_of(drive.groups, [&](const auto& entry) {
                                       return holds_last_damaged_copy(*entry.second, drive);
                                     });
  }
  const double fill_threshold = compute_fill_threshold(state_.cluster->is_rebalancing());
  const bool is_relieving = relieve_filling_drives(fill_threshold);
  if (!state_.cluster->is_rebalancing()) return;
  const bool is_waiting = awaits_absent_destination();
  if (continue_rebalance(fill_threshold) || is_relieving || is_waiting) return;
  end_rebalance();
}

Drive* ReplicaMover::choose_drain_destination(const Group& group, const Drive& source) {
  if (const auto entry = drain_plan_.find({group.get_id(), source.get_uuid()}); entry != drain_plan_.end()) {
    const auto planned = state_.drives.find(entry->second);
    if (planned != state_.drives.end() &&
        placement_.make_move_filter(group, source).accepts_drive(planned->second, state_.get_time()))
      return &planned->second;
  }
  return placement_.choose_move_destination(group, source);
}

bool ReplicaMover::awaits_absent_destination() {
  if (state_.placeable_drives.size() < max_destination_count_)
    return state_.get_time() < destination_deadline_;
  max_destination_count_ = state_.placeable_drives.size();
  destination_deadline_ = state_.get_time() + kAbsentDestinationTimeout;
  return false;
}

std::vector<const Group*> ReplicaMover::find_undrainable_groups() {
  std::vector<const Group*> undrainable_groups;
  decltype(drain_plan_) plan;
  bool is_tight = false;
  SimulatedMoves moves(state_);
  for (auto& [uuid, drive] : state_.drives) {
    if (!drive.stored->is_draining() || !drive.is_reachable()) continue;
    for (Group* group : list_movable_groups(drive)) {
      Drive* destination = placement_.choose_move_destination(*group, drive);
      if (destination == nullptr) {
        undrainable_groups.push_back(group);
        continue;
      }
      moves.move_group(*group, drive, *destination);
      plan[{group->get_id(), uuid}] = destination->get_uuid();
      is_tight |= is_nearly_full(state_, *destination);
    }
  }
  if (undrainable_groups.empty()) drain_plan_ = is_tight ? std::move(plan) : decltype(plan)();
  return undrainable_groups;
}

pb::RebalancePlan ReplicaMover::plan_rebalance() {
  const double fill_threshold = compute_fill_threshold(true);
  const RebalancePlanner planner(state_, placement_, fill_threshold);
  SimulatedMoves moves(state_);
  const auto choose_move = [&](const Drive& source) -> std::optional<BalanceMove> {
    for (Group* group : list_movable_groups(source)) {
      Drive* destination = choose_relief_destination(*group, source, fill_threshold);
      if (destination != nullptr && can_start_move(state_, *group, source))
        return BalanceMove{{group}, destination};
    }
    return planner.choose_move(source);
  };
  pb::RebalancePlan plan;
  // Returns false once the list is full.
  const auto add_move = [&](const std::optional<BalanceMove>& move, const Drive& source) {
    if (!move) return true;
    if (plan.moves_size() >= kMaxPlannedMoveCount) {
      plan.set_unlisted_move_count(std::max(estimate_balance_move_count(), 1U));
      return false;
    }
    for (Group* group : move->groups) {
      *plan.add_moves() = describe_move(*group, source, *move->destination);
      moves.move_group(*group, source, *move->destination);
    }
    return true;
  };
  const auto add_balance_moves = [&] {
    for (int previous_count = -1; std::exchange(previous_count, plan.moves_size()) < plan.moves_size();) {
      for (const Drive* source : list_fullest_drives_first(state_)) {
        if (!add_move(choose_move(*source), *source)) return false;
      }
    }
    return true;
  };
  if (!add_balance_moves()) return plan;
  for (const ReplicaLocation& replica : list_concentrated_replicas(planner)) {
    if (!add_move(choose_spreading_move(planner, replica), state_.drives.at(replica.drive_uuid))) return plan;
  }
  if (!add_balance_moves()) return plan;
  plan.set_obstacle(planner.find_obstacle());
  return plan;
}

std::string ReplicaMover::find_rebalance_obstacle() const {
  return RebalancePlanner(state_, placement_, compute_fill_threshold(true)).find_obstacle();
}

void ReplicaMover::start_rebalance() {
  state_.edit_cluster().set_is_rebalancing(true);
  state_.edit_cluster().clear_is_rebalance_cancelled();
  if (std::exchange(spread_versions_, get_pool_versions(state_)) != get_pool_versions(state_))
    spread_group_ids_.clear();
  start_moves();
}

std::vector<ReplicaLocation> ReplicaMover::list_concentrated_replicas(const RebalancePlanner& planner) const {
  std::vector<ReplicaLocation> replicas = planner.list_concentrated_replicas();
  if (spread_versions_ == get_pool_versions(state_))
    std::erase_if(replicas, [&](const ReplicaLocation& replica) {
      return spread_group_ids_.contains(replica.group_id);
    });
  return replicas;
}

std::optional<BalanceMove> ReplicaMover::choose_spreading_move(const RebalancePlanner& planner,
                                                               const ReplicaLocation& replica) {
  Group* group = state_.find_group(to_integer(replica.group_id));
  const Drive* source = state_.find_drive(replica.drive_uuid);
  if (group == nullptr || source == nullptr) return std::nullopt;
  return planner.choose_spreading_move(*group, *source);
}

// Returns whether a replica waits for a running move.
bool ReplicaMover::continue_spreading(const RebalancePlanner& planner) {
  int move_count = 0;
  std::erase_if(concentrated_replicas_, [&](const ReplicaLocation& replica) {
    Drive* source = state_.find_drive(replica.drive_uuid);
    if (source == nullptr || spread_group_ids_.contains(replica.group_id)) return true;
    if (move_count == kMaxBalanceMoveCount || count_running_moves(*source) >= kMaxMovesPerDrive) return false;
    const std::optional<BalanceMove> move = choose_spreading_move(planner, replica);
    if (!move) return true;
    ++move_count;
    if (move->destination->incoming_copy_count >= kMaxMovesPerDrive) return false;
    for (Group* group : move->groups) {
      spread_group_ids_.insert(group->get_id());
      start_move(*group, *source, *move->destination);
    }
    return true;
  });
  return !concentrated_replicas_.empty();
}

void ReplicaMover::end_rebalance() {
  concentrated_replicas_.clear();
  state_.edit_cluster().set_is_rebalancing(false);
  max_destination_count_ = 0;
}

bool ReplicaMover::move_groups(Drive& source, const DestinationChooser& choose_destination) {
  uint32_t move_count = count_running_moves(source);
  bool is_waiting = false;
  for (Group* group : list_movable_groups(source)) {
    if (move_count >= kMaxMovesPerDrive) break;
    if (!can_start_move(state_, *group, source)) continue;
    Drive* destination = choose_destination(*group);
    if (destination == nullptr) continue;
    if (destination->incoming_copy_count >= kMaxMovesPerDrive) {
      is_waiting = true;
      continue;
    }
    start_move(*group, source, *destination);
    ++move_count;
  }
  return is_waiting || move_count > 0;
}

void ReplicaMover::start_move(Group& group, Drive& source, Drive& destination) {
  mark_coverage("manager_move");
  GroupMetadata& metadata = state_.edit_group(group);
  metadata.move_source = &source;
  metadata.move_destination = &destination;
  state_.add_assignment(group, destination);
  // R8: after a local move it must return if the copy finds damage, even if it came by one itself.
  group.find_assignment(source.get_uuid())->has_displaced_member = false;
  // Charged now, so that the next choice sees it.
  state_.update_allocations(group);
  std::vector<Group::DriveAllocation> allocations = group.allocations;
  allocations.push_back({&destination, true});
  state_.set_allocations(group, std::move(allocations), group.provisioned_bytes);
  state_.wake_group(group);
}

double ReplicaMover::compute_fill_threshold(bool is_rebalancing) const {
  double used_bytes = 0;
  double capacity_bytes = 1;
  for (const auto& [key, drive] : state_.placeable_drives) {
    const auto drive_bytes = static_cast<double>(drive->stored->capacity_bytes());
    used_bytes += get_projected_fraction(*drive) * drive_bytes;
    capacity_bytes += drive_bytes;
  }
  const double mean_fraction = used_bytes / capacity_bytes;
  const double tolerance = std::max(kFillToleranceShare * (1 - mean_fraction), kMinFillTolerance);
  return is_rebalancing ? mean_fraction + std::min(tolerance, kBalanceTolerance)
                        : std::max(mean_fraction + tolerance, kMinFillThreshold);
}

// Each move leaves its destination emptier than its source was, so the moves end.
bool ReplicaMover::relieve_filling_drives(double fill_threshold) {
  if (state_.options.overcommit_ratio <= 1 && !state_.cluster->is_rebalancing()) return false;
  DriveList sources;
  double min_fraction = 1;
  for (const auto& [key, drive] : state_.placeable_drives) {
    const double fraction = get_projected_fraction(*drive);
    min_fraction = std::min(min_fraction, fraction);
    if (fraction > fill_threshold) sources.push_back(drive);
  }
  if (min_fraction >= kFullFraction) return false;
  if (sources.size() > kMaxFillingSourceCount) {
    const auto first_index =
        static_cast<ptrdiff_t>(state_.environment.get_random().draw_below(sources.size()));
    std::ranges::rotate(sources, sources.begin() + first_index);
    sources.resize(kMaxFillingSourceCount);
  }
  bool is_moving = false;
  for (Drive* source : sources) {
    is_moving |= move_groups(
        *source, [&](Group& group) { return choose_relief_destination(group, *source, fill_threshold); });
  }
  return is_moving;
}

Drive* ReplicaMover::choose_relief_destination(Group& group, const Drive& source, double fill_threshold) {
  const double fraction = get_projected_fraction(source);
  if (group.used_bytes == 0 || fraction <= fill_threshold) return nullptr;
  // Only a drive that may fill up justifies a wider stripe or affinity.
  if (fraction <= kMinFillThreshold &&
      (list_inseparable_groups(state_, group).size() > 1 ||
       would_split_position(state_, placement_.get_capacity(), {&group}, source)))
    return nullptr;
  const double half_group_fraction = get_projected_fraction(source, group.used_bytes / 2) - fraction;
  Drive* destination = placement_.choose_emptier_destination(group, source, fraction - half_group_fraction);
  if (destination != nullptr && fraction <= kMinFillThreshold &&
      placement_.is_outside_affinity(group, *destination))
    return nullptr;
  return destination;
}

// Each drive starts one move in a pass, as in plan_rebalance().
bool ReplicaMover::continue_rebalance(double fill_threshold) {
  const RebalancePlanner planner(state_, placement_, fill_threshold);
  if (continue_spreading(planner)) return true;
  bool is_moving = false;
  int move_count = 0;
  for (uint32_t pass = 0; pass < kMaxMovesPerDrive && (pass == 0 || move_count > 0); ++pass) {
    for (Drive* source : list_fullest_drives_first(state_)) {
      const uint32_t running_count = count_running_moves(*source);
      is_moving |= running_count > 0;
      if (running_count >= kMaxMovesPerDrive) continue;
      const std::optional<BalanceMove> move = planner.choose_move(*source);
      if (!move) continue;
      if (move->destination->incoming_copy_count < kMaxMovesPerDrive) {
        for (Group* group : move->groups) start_move(*group, *source, *move->destination);
      }
      if (++move_count == kMaxBalanceMoveCount) return true;
    }
  }
  if (is_moving || move_count > 0) return true;
  // Last, because the moves for balance spread most volumes too.
  const size_t spread_count = spread_group_ids_.size();
  concentrated_replicas_ = list_concentrated_replicas(planner);
  return continue_spreading(planner) || spread_group_ids_.size() > spread_count;
}

uint32_t ReplicaMover::estimate_balance_move_count() const {
  const double mean_load = get_mean_load(state_);
  double move_count = 0;
  for (const auto& [key, drive] : state_.placeable_drives) {
    if (key.first > mean_load) move_count += drive->replica_count * (1 - mean_load / key.first);
  }
  return static_cast<uint32_t>(move_count);
}

uint32_t ReplicaMover::count_pending_moves() const {
  const bool is_rebalancing = state_.cluster->is_rebalancing();
  uint32_t move_count = 0;
  for (const auto& [uuid, drive] : state_.drives) {
    if (drive.should_move_replicas()) {
      move_count += std::ranges::count_if(drive.groups, [&](const auto& entry) {
        return !entry.second->volumes.empty() && is_named(*entry.second, drive);
      });
    } else if (is_rebalancing && drive.load_key) {
      move_count += count_running_moves(drive);
    }
  }
  return is_rebalancing ? std::max<uint32_t>(
                              move_count + concentrated_replicas_.size() + estimate_balance_move_count(), 1)
                        : move_count;
}

}  // namespace twinblock::manager
