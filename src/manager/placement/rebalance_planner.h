// Chooses the moves of a rebalance, and changes nothing. ReplicaMover starts them.
#pragma once

#include "manager/groups/placement.h"

namespace twinblock::manager {

constexpr uint32_t kMaxMovesPerDrive = 2;
// Rebalancing leaves differences below this fraction of the mean load.
constexpr double kBalanceTolerance = 0.05;
// A drive whose used fraction is below this is not filling, so no move from it widens a stripe or affinity.
constexpr double kMinFillThreshold = 0.6;

struct BalanceMove {
  std::vector<Group*> groups;  // See list_inseparable_groups().
  Drive* destination = nullptr;
};

struct ReplicaLocation {
  GroupId group_id{};
  std::string drive_uuid;
};

// The groups with data on `source`. Largest first, because small groups fit in the space that remains.
std::vector<Group*> list_movable_groups(const Drive& source);
bool can_start_move(const ClusterState& state, const Group& group, const Drive& source);
// Whether `source` also has a group of the same stripe position that is not in `moved_groups`.
bool would_split_position(ClusterState& state, const PoolCapacity& capacity,
                          const std::vector<Group*>& moved_groups, const Drive& source);
// Of the provisioned fractions of the placeable drives.
double get_mean_load(const ClusterState& state);

class RebalancePlanner {
 public:
  // No move takes a drive above the used fraction `fill_threshold`, unless it separates two racks.
  RebalancePlanner(ClusterState& state, Placement& placement, double fill_threshold);

  // Of the moves from `source` that improve the balance, the one that concentrates volumes least. Each lowers
  // the number of shared racks, else the drives of a stripe position, else the sum of the squared loads, so a
  // rebalance ends.
  std::optional<BalanceMove> choose_move(const Drive& source) const;
  // The replicas many of whose volumes have more than their share on that drive or target. It visits all.
  std::vector<ReplicaLocation> list_concentrated_replicas() const;
  // A move of such a replica that spreads its volumes. It can unbalance the drives, which choose_move()
  // corrects.
  std::optional<BalanceMove> choose_spreading_move(Group& group, const Drive& source) const;
  // Describes an imbalance or a lack of space that no move can correct. Empty if there is none.
  std::string find_obstacle() const;

 private:
  std::string find_full_drives() const;
  std::string find_empty_drive() const;
  double get_load(const Drive& drive, uint64_t size_bytes) const;
  bool improves_balance(const Drive& source, const Drive& destination, uint64_t size_bytes) const;
  DestinationFilter make_move_filter(const Group& group, const Drive& source) const;
  bool accepts_all_groups(const BalanceMove& move, const Drive& source) const;
  // Moves a part of a split stripe position to a drive of the part with the lowest group id.
  std::optional<BalanceMove> choose_reuniting_move(Group& group, const Drive& source) const;
  // Empty if the move would give the destination far more than its share of the group's volumes.
  std::optional<double> compute_move_cost(const Group& group, const Drive& source,
                                          const Drive& destination) const;

  ClusterState& state_;
  Placement& placement_;
  double fill_threshold_;
  double load_tolerance_;
};

}  // namespace twinblock::manager
