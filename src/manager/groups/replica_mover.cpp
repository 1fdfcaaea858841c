#include "manager/groups/replica_mover.h"

#include "base/simulation_hooks.h"
#include "manager/groups/unreadable_blocks.h"

namespace twinblock::manager {
namespace {

constexpr uint32_t kMaxMovesPerDrive = 2;
// Rebalancing leaves differences below this fraction of the mean load.
constexpr double kBalanceTolerance = 0.05;
// A drive is filling if it is above kMinFillThreshold, and exceeds the mean used fraction by
// kFillToleranceShare of the mean free fraction, and at least by kMinFillTolerance.
constexpr double kMinFillThreshold = 0.6;
constexpr double kFillToleranceShare = 0.25;
constexpr double kMinFillTolerance = 0.02;
// A rebalance waits this long for a drive that has become unusable during it.
constexpr Duration kAbsentDestinationTimeout = 60s;
// Bounds the time of one call.
constexpr size_t kMaxFillingSourceCount = 32;

uint32_t count_running_moves(const Drive& source) {
  return std::ranges::count_if(
      source.groups, [&](const auto& entry) { return entry.second->stored->move_source == &source; });
}

// Largest first, because small groups fit in the space that remains.
std::vector<Group*> list_movable_groups(const Drive& source) {
  std::vector<Group*> groups;
  for (const auto& [id, group] : source.groups) {
    if (group->has_data() &&
        std::ranges::count(group->allocations, &source, &Group::DriveAllocation::drive) > 0)
      groups.push_back(group);
  }
  std::ranges::sort(groups, [](const Group* first, const Group* second) {
    return std::pair(second->used_bytes, first->get_id()) < std::pair(first->used_bytes, second->get_id());
  });
  return groups;
}

}  // namespace

bool is_named(const Group& group, const Drive& drive) {
  return find_replica(group.get_active(), drive.get_uuid()) != nullptr ||
         (group.pending && find_replica(*group.pending, drive.get_uuid()) != nullptr);
}

void ReplicaMover::start_moves() {
  if (state_.is_starting) return;
  for (auto& entry : state_.drives) {
    Drive& drive = entry.second;
    drive.is_drain_blocked = false;
    if (!drive.should_move_replicas() || drive.replica_count == 0) continue;
    bool lacks_destination = false;
    const bool is_moving = move_groups(drive, [&](const Group& group) {
      Drive* destination = placement_.choose_move_destination(group, drive);
      lacks_destination |= destination == nullptr;
      return destination;
    });
    drive.is_drain_blocked = drive.stored->is_draining() && lacks_destination && !is_moving;
  }
  const double fill_threshold = compute_fill_threshold();
  const bool is_relieving = relieve_filling_drives(fill_threshold);
  if (!state_.cluster->is_rebalancing()) return;
  const bool is_waiting = awaits_absent_destination();
  if (continue_rebalance(fill_threshold) || is_relieving || is_waiting) return;
  state_.edit_cluster().set_is_rebalancing(false);
  max_destination_count_ = 0;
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
  std::map<GroupId, std::vector<Group::DriveAllocation>> original_allocations;
  for (auto& [uuid, drive] : state_.drives) {
    if (!drive.stored->is_draining() || !drive.is_reachable()) continue;
    for (Group* group : list_movable_groups(drive)) {
      Drive* destination = placement_.choose_move_destination(*group, drive);
      if (destination == nullptr) {
        undrainable_groups.push_back(group);
        continue;
      }
      std::vector<Group::DriveAllocation> allocations = group->allocations;
      original_allocations.emplace(group->get_id(), allocations);
      std::ranges::find(allocations, &drive, &Group::DriveAllocation::drive)->drive = destination;
      state_.set_allocations(*group, std::move(allocations), group->provisioned_bytes);
    }
  }
  for (auto& [id, allocations] : original_allocations) {
    Group& group = state_.groups.at(id);
    state_.set_allocations(group, std::move(allocations), group.provisioned_bytes);
  }
  return undrainable_groups;
}

bool ReplicaMover::move_groups(Drive& source, const DestinationChooser& choose_destination) {
  uint32_t move_count = count_running_moves(source);
  bool is_waiting = false;
  for (Group* group : list_movable_groups(source)) {
    if (move_count >= kMaxMovesPerDrive) break;
    if (group->stored->move_source != nullptr || state_.incomplete_groups.contains(group->get_id()) ||
        !group->is_serving() || holds_last_damaged_copy(*group, source)) {
      continue;
    }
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
  // Charged now, so that the next choice sees it.
  state_.update_allocations(group);
  std::vector<Group::DriveAllocation> allocations = group.allocations;
  allocations.push_back({&destination, true});
  state_.set_allocations(group, std::move(allocations), group.provisioned_bytes);
  state_.wake_group(group);
}

double ReplicaMover::compute_fill_threshold() const {
  double used_bytes = 0;
  double capacity_bytes = 1;
  for (const auto& [key, drive] : state_.placeable_drives) {
    const auto drive_bytes = static_cast<double>(drive->stored->capacity_bytes());
    used_bytes += get_projected_fraction(*drive) * drive_bytes;
    capacity_bytes += drive_bytes;
  }
  const double mean_fraction = used_bytes / capacity_bytes;
  const double tolerance = std::max(kFillToleranceShare * (1 - mean_fraction), kMinFillTolerance);
  return state_.cluster->is_rebalancing() ? mean_fraction + std::min(tolerance, kBalanceTolerance)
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
    is_moving |= move_groups(*source, [&](const Group& group) -> Drive* {
      const double fraction = get_projected_fraction(*source);
      const double half_group_fraction = get_projected_fraction(*source, group.used_bytes / 2) - fraction;
      if (group.used_bytes == 0 || fraction <= fill_threshold) return nullptr;
      return placement_.choose_emptier_destination(group, *source, fraction - half_group_fraction);
    });
  }
  return is_moving;
}

double ReplicaMover::get_load(const Drive& drive, uint64_t size_bytes) const {
  return static_cast<double>(size_bytes) /
         (static_cast<double>(drive.stored->capacity_bytes()) * state_.options.overcommit_ratio);
}

double ReplicaMover::get_mean_load() const {
  double total_load = 0;
  for (const auto& [key, drive] : state_.placeable_drives) total_load += key.first;
  return total_load / static_cast<double>(std::max<size_t>(state_.placeable_drives.size(), 1));
}

// Every move that improves the balance lowers the sum of the squared loads, and takes no drive above
// `fill_threshold`, so this ends.
bool ReplicaMover::continue_rebalance(double fill_threshold) {
  const double tolerance = kBalanceTolerance * get_mean_load();
  DriveList sources;
  for (const auto& [key, drive] : state_.placeable_drives) sources.push_back(drive);
  bool is_moving = false;
  for (auto entry = sources.rbegin(); entry != sources.rend(); ++entry) {
    Drive& source = **entry;
    const auto choose_destination = [&](const Group& group) -> Drive* {
      if (shares_rack_with_mirror(group, source) &&
          placement_.has_enough_racks(group.get_active().copy_count()))
        return placement_.choose_move_destination(group, source);
      Drive* destination = placement_.choose_move_destination(group, source, fill_threshold);
      if (destination == nullptr) return nullptr;
      const double group_load = std::max(get_load(source, group.provisioned_bytes),
                                         get_load(*destination, group.provisioned_bytes));
      const double difference = source.load_key->first - destination->load_key->first;
      return difference > std::max(1.5 * group_load, tolerance) ? destination : nullptr;
    };
    const bool is_overloaded =
        source.load_key->first - state_.placeable_drives.begin()->first.first > tolerance;
    const bool has_rack_violation = std::ranges::any_of(
        source.groups, [&](const auto& group) { return shares_rack_with_mirror(*group.second, source); });
    is_moving |= is_overloaded || has_rack_violation ? move_groups(source, choose_destination)
                                                     : count_running_moves(source) > 0;
  }
  return is_moving;
}

uint32_t ReplicaMover::count_pending_moves() const {
  const double mean_load = get_mean_load();
  double move_count = 0;
  for (const auto& [uuid, drive] : state_.drives) {
    if (drive.should_move_replicas()) {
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
