#include "manager/placement/rebalance_planner.h"

#include "base/quoted_text.h"
#include "manager/groups/local_move.h"
#include "manager/groups/unreadable_blocks.h"
#include "manager/placement/stripe_positions.h"
#include "manager/placement/volume_spread.h"

namespace twinblock::manager {
namespace {

// A group of many volumes nearly always has one that exceeds its share of any target.
constexpr double kMaxConcentratedFraction = 0.1;
// For the same reason, a move only to spread volumes must relieve this fraction of them.
constexpr double kMinRelievedFraction = 0.25;
// A move needs a difference in load of this many times its own size.
constexpr double kMinDifferenceFactor = 1.5;

// A larger position may have been split for lack of space.
std::vector<Group*> list_unitable_peers(ClusterState& state, const Group& group,
                                        const PoolCapacity& capacity) {
  return list_position_peers(state, group, capacity.get_group_limit_bytes() * kGroupsPerDrive / 2);
}

void add_further_groups(const BalanceMove& move, DestinationFilter& filter) {
  for (const Group* member : std::span(move.groups).subspan(1)) {
    filter.provisioned_bytes += member->provisioned_bytes;
    filter.used_bytes += member->used_bytes;
  }
}

}  // namespace

std::vector<Group*> list_movable_groups(const Drive& source) {
  std::vector<Group*> groups;
  for (const auto& [id, group] : source.groups) {
    if (group->has_data() && is_allocated_on(*group, source)) groups.push_back(group);
  }
  std::ranges::sort(groups, [](const Group* first, const Group* second) {
    return std::pair(second->used_bytes, first->get_id()) < std::pair(first->used_bytes, second->get_id());
  });
  return groups;
}

bool can_start_move(const ClusterState& state, const Group& group, const Drive& source) {
  return group.stored->move_source == nullptr && !state.incomplete_groups.contains(group.get_id()) &&
         group.is_serving() && !holds_last_damaged_copy(group, source);
}

bool would_split_position(ClusterState& state, const PoolCapacity& capacity,
                          const std::vector<Group*>& moved_groups, const Drive& source) {
  return std::ranges::any_of(moved_groups, [&](const Group* group) {
    return std::ranges::any_of(list_unitable_peers(state, *group, capacity), [&](const Group* peer) {
      return is_allocated_on(*peer, source) && std::ranges::count(moved_groups, peer) == 0;
    });
  });
}

double get_mean_load(const ClusterState& state) {
  double total_load = 0;
  for (const auto& [key, drive] : state.placeable_drives) total_load += key.first;
  return total_load / static_cast<double>(std::max<size_t>(state.placeable_drives.size(), 1));
}

RebalancePlanner::RebalancePlanner(ClusterState& state, Placement& placement, double fill_threshold)
    : state_(state),
      placement_(placement),
      fill_threshold_(fill_threshold),
      load_tolerance_(kBalanceTolerance * get_mean_load(state)) {}

double RebalancePlanner::get_load(const Drive& drive, uint64_t size_bytes) const {
  return static_cast<double>(size_bytes) / static_cast<double>(get_provisionable_bytes(state_, drive));
}

bool RebalancePlanner::improves_balance(const Drive& source, const Drive& destination,
                                        uint64_t size_bytes) const {
  const double moved_load = std::max(get_load(source, size_bytes), get_load(destination, size_bytes));
  return source.load_key->first - destination.load_key->first >
         std::max(kMinDifferenceFactor * moved_load, load_tolerance_);
}

DestinationFilter RebalancePlanner::make_move_filter(const Group& group, const Drive& source) const {
  DestinationFilter filter = placement_.make_move_filter(group, source);
  if (may_move_locally(state_, group, source)) {
    std::erase(filter.members, &source);
    filter.needs_distinct_rack = false;
  }
  return filter;
}

std::optional<double> RebalancePlanner::compute_move_cost(const Group& group, const Drive& source,
                                                          const Drive& destination) const {
  const SpreadChange change = evaluate_move(state_, placement_.get_capacity(), group, source, destination);
  if (change.concentrated_fraction > kMaxConcentratedFraction) return std::nullopt;
  return change.cost + change.concentrated_fraction / kMaxConcentratedFraction -
         std::clamp(change.relieved_fraction, -1.0, 0.0);
}

std::vector<ReplicaLocation> RebalancePlanner::list_concentrated_replicas() const {
  std::vector<ReplicaLocation> replicas;
  for (const auto& [key, drive] : state_.placeable_drives) {
    for (const Group* group : list_movable_groups(*drive)) {
      if (get_excess_fraction(state_, placement_.get_capacity(), *group, *drive) >= kMinRelievedFraction)
        replicas.push_back({group->get_id(), drive->get_uuid()});
    }
  }
  return replicas;
}

std::optional<BalanceMove> RebalancePlanner::choose_spreading_move(Group& group, const Drive& source) const {
  const PoolCapacity& capacity = placement_.get_capacity();
  if (!group.has_data() || !source.load_key || !is_allocated_on(group, source) ||
      get_excess_fraction(state_, capacity, group, source) < kMinRelievedFraction)
    return std::nullopt;
  BalanceMove move{.groups = list_inseparable_groups(state_, group)};
  if (!std::ranges::all_of(move.groups,
                           [&](const Group* member) { return can_start_move(state_, *member, source); }) ||
      would_split_position(state_, capacity, move.groups, source))
    return std::nullopt;
  DestinationFilter filter = make_move_filter(group, source);
  add_further_groups(move, filter);
  filter.max_used_fraction = std::max(fill_threshold_, kMinFillThreshold);
  filter.max_provisioned_fraction =
      capacity.make_column_filter(0, group.get_active().copy_count()).max_provisioned_fraction;
  filter.condition = [&](const Drive& drive) {
    return evaluate_move(state_, capacity, group, source, drive).relieved_fraction >= kMinRelievedFraction;
  };
  move.destination = placement_.choose_copy_destination(group, filter);
  if (move.destination == nullptr || !accepts_all_groups(move, source) ||
      placement_.is_outside_affinity(group, *move.destination))
    return std::nullopt;
  return move;
}

std::optional<BalanceMove> RebalancePlanner::choose_reuniting_move(Group& group, const Drive& source) const {
  const PoolCapacity& capacity = placement_.get_capacity();
  const auto is_on_source = [&](const Group* peer) { return is_allocated_on(*peer, source); };
  if (std::ranges::all_of(list_unitable_peers(state_, group, capacity), is_on_source)) return std::nullopt;
  BalanceMove move{.groups = list_inseparable_groups(state_, group)};
  const Group* anchor = &group;
  for (const Group* member : move.groups) {
    if (!can_start_move(state_, *member, source)) return std::nullopt;
    for (const Group* peer : list_unitable_peers(state_, *member, capacity)) {
      if (peer->get_id() < anchor->get_id()) anchor = peer;
    }
  }
  if (is_on_source(anchor) || would_split_position(state_, capacity, move.groups, source))
    return std::nullopt;
  DestinationFilter filter = make_move_filter(group, source);
  add_further_groups(move, filter);
  filter.max_provisioned_fraction =
      capacity.make_column_filter(0, group.get_active().copy_count()).max_provisioned_fraction;
  filter.max_used_fraction = std::max(fill_threshold_, kMinFillThreshold);
  for (Drive* drive : list_allocated_drives(*anchor)) {
    move.destination = drive;
    if (!is_allocated_on(group, *drive) && filter.accepts_drive(*drive, state_.get_time()) &&
        accepts_all_groups(move, source))
      return move;
  }
  return std::nullopt;
}

bool RebalancePlanner::accepts_all_groups(const BalanceMove& move, const Drive& source) const {
  return std::ranges::all_of(move.groups, [&](const Group* member) {
    return make_move_filter(*member, source).accepts_drive(*move.destination, state_.get_time());
  });
}

std::optional<BalanceMove> RebalancePlanner::choose_move(const Drive& source) const {
  const double max_difference = source.load_key->first - state_.placeable_drives.begin()->first.first;
  std::optional<BalanceMove> best_move;
  std::pair<bool, double> best_rank;
  for (Group* group : list_movable_groups(source)) {
    if (std::optional<BalanceMove> move = choose_reuniting_move(*group, source)) return move;
    const uint32_t copy_count = group->get_active().copy_count();
    const bool shares_rack = shares_rack_with_mirror(*group, source) &&
                             placement_.can_use_more_racks(*group) &&
                             !may_move_locally(state_, *group, source);
    const double min_difference = kMinDifferenceFactor * get_load(source, group->provisioned_bytes);
    if (!shares_rack && max_difference <= std::max(min_difference, load_tolerance_)) continue;
    BalanceMove move{.groups = list_inseparable_groups(state_, *group)};
    if (!std::ranges::all_of(move.groups,
                             [&](const Group* member) { return can_start_move(state_, *member, source); }))
      continue;
    DestinationFilter filter = make_move_filter(*group, source);
    add_further_groups(move, filter);
    if (shares_rack) {
      // A small rack would otherwise fill up, and leave no reserve for a rebuild or drain.
      filter.max_provisioned_fraction =
          placement_.get_capacity().make_column_filter(0, copy_count).max_provisioned_fraction;
    } else {
      filter.max_used_fraction = fill_threshold_;
      filter.condition = [&](const Drive& drive) {
        return improves_balance(source, drive, filter.provisioned_bytes);
      };
    }
    move.destination = placement_.choose_copy_destination(*group, filter);
    if (move.destination == nullptr || !accepts_all_groups(move, source)) continue;
    if (shares_rack) return move;
    if (placement_.is_outside_affinity(*group, *move.destination) ||
        would_split_position(state_, placement_.get_capacity(), move.groups, source))
      continue;
    const std::optional<double> cost = compute_move_cost(*group, source, *move.destination);
    if (!cost) continue;
    const std::pair rank(move.destination->incoming_copy_count >= kMaxMovesPerDrive,
                         *cost + placement_.get_locality_penalty(*group, filter, *move.destination));
    if (best_move && rank >= best_rank) continue;
    best_move = std::move(move);
    best_rank = rank;
  }
  return best_move;
}

std::string RebalancePlanner::find_obstacle() const {
  const std::string obstacle = find_full_drives();
  return obstacle.empty() ? find_empty_drive() : obstacle;
}

// Without overcommit, a full drive has the space for every block of its groups.
std::string RebalancePlanner::find_full_drives() const {
  DriveList drives;
  for (const auto& [key, drive] : state_.placeable_drives) {
    // Such a group cannot move yet, which shows nothing about the room on other drives.
    const auto is_incomplete = [&](const auto& entry) {
      return state_.incomplete_groups.contains(entry.first);
    };
    if (std::ranges::any_of(drive->groups, is_incomplete)) continue;
    if (drive->report.is_file_system_full() || (drive->provisioned_bytes > drive->stored->capacity_bytes() &&
                                                get_projected_fraction(*drive) >= kFullFraction))
      drives.push_back(drive);
  }
  if (drives.empty()) return {};
  return fmt::format(
      "{} drives, such as {} of {}, stay over 95% full or on a full file system, so writes can fail with no "
      "space; no other drive has room for their replicas, so add drives, or discard or delete data",
      drives.size(), quote_text(drives.back()->stored->path()), drives.back()->target->get_name());
}

std::string RebalancePlanner::find_empty_drive() const {
  const auto target_count = static_cast<int>(placement_.get_capacity().get_target_count());
  for (const auto& [key, source] : state_.placeable_drives) {
    for (const auto& [uuid, destination] : source->target->drives) {
      if (!destination->load_key || destination->provisioned_bytes != 0) continue;
      for (const Group* group : list_movable_groups(*source)) {
        if (group->get_copy_count() < target_count || may_move_locally(state_, *group, *source) ||
            !improves_balance(
                *source, *destination,
                std::max(group->provisioned_bytes, placement_.get_capacity().get_group_limit_bytes())))
          continue;
        return fmt::format(
            "drive {} of {} stays empty: all {} usable targets have a copy, and a replica moves within its "
            "target only if that runs release 1.2.0 or later, and the other targets and copies are healthy; "
            "see `twinblock cluster status`",
            quote_text(destination->stored->path()), source->target->get_name(), target_count);
      }
    }
  }
  return {};
}

}  // namespace twinblock::manager
