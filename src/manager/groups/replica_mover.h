// Moves replicas off drives that are draining, filling or more loaded than others. A move adds its
// destination before it drops its source.
#pragma once

#include "manager/placement/rebalance_planner.h"

namespace twinblock::manager {

// Whether the active or pending epoch of the group names the drive.
bool is_named(const Group& group, const Drive& drive);

class ReplicaMover {
 public:
  ReplicaMover(ClusterState& state, Placement& placement) : state_(state), placement_(placement) {}

  // Call a few times a second.
  void start_moves();
  // The running moves, and an estimate of those that will follow.
  uint32_t count_pending_moves() const;
  // Plans the moves of all draining drives, and starts none. Returns the groups without a destination. If
  // there is none and the plan nearly fills a drive, the moves follow it, because other choices may not all
  // fit.
  std::vector<const Group*> find_undrainable_groups();
  // The moves that a rebalance would make. Changes nothing.
  pb::RebalancePlan plan_rebalance();
  // See RebalancePlan.obstacle.
  std::string find_rebalance_obstacle() const;
  void start_rebalance();
  // Its running moves continue.
  void end_rebalance();

 private:
  using DestinationChooser = std::function<Drive*(Group&)>;

  // Starts moves from `source`, the groups with most data first. Returns whether any runs or waits for
  // another.
  bool move_groups(Drive& source, const DestinationChooser& choose_destination);
  void start_move(Group& group, Drive& source, Drive& destination);
  Drive* choose_drain_destination(const Group& group, const Drive& source);
  // The projected used fraction above which a drive gives up data.
  double compute_fill_threshold(bool is_rebalancing) const;
  Drive* choose_relief_destination(Group& group, const Drive& source, double fill_threshold);
  bool relieve_filling_drives(double fill_threshold);
  // Those that this leader has not moved for that reason since the pool or its volumes last changed.
  std::vector<ReplicaLocation> list_concentrated_replicas(const RebalancePlanner& planner) const;
  std::optional<BalanceMove> choose_spreading_move(const RebalancePlanner& planner,
                                                   const ReplicaLocation& replica);
  bool continue_spreading(const RebalancePlanner& planner);
  bool continue_rebalance(double fill_threshold);
  bool awaits_absent_destination();
  uint32_t estimate_balance_move_count() const;

  ClusterState& state_;
  Placement& placement_;
  // The UUID of the destination, by group and UUID of the source.
  std::map<std::pair<GroupId, std::string>, std::string> drain_plan_;
  size_t max_destination_count_ = 0;  // Of the placeable drives during this rebalance.
  TimePoint destination_deadline_;
  std::vector<ReplicaLocation> concentrated_replicas_;  // Still to be examined in this rebalance.
  // A move for balance can concentrate a few volumes again, so only one move of each group ensures an end.
  std::set<GroupId> spread_group_ids_;
  std::pair<uint64_t, uint64_t> spread_versions_;  // See get_pool_versions().
};

}  // namespace twinblock::manager
