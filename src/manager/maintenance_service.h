// Planned changes to targets and drives: stop, drain, remove and rebalance. None of them reduces a group
// below one in_sync replica, and a move adds its destination before it drops its source.
#pragma once

#include "manager/groups/placement.h"
#include "manager/health/failure_detector.h"
#include "manager/state/cluster_state.h"

namespace twinblock::manager {

class MaintenanceService {
 public:
  MaintenanceService(ClusterState& state, Placement& placement, FailureDetector& detector)
      : state_(state), placement_(placement), detector_(detector) {}

  Task<Result<pb::AdminReply>> change_target(pb::ChangeTarget request, CommandExecution execution);
  pb::AdminReply start_rebalance();
  // Call a few times a second.
  void start_moves();
  // The running moves, and an estimate of those that will follow.
  uint32_t count_pending_moves() const;

 private:
  Result<DriveList> select_drives(const pb::ChangeTarget& request);
  Task<Result<std::string>> prepare_stop(pb::ChangeTarget request);
  Result<std::string> drain_drives(const DriveList& drives);
  void resume_drives(const DriveList& drives);
  Result<std::string> remove_drives(const pb::ChangeTarget& request, const DriveList& drives);

  // Starts moves from `source` to destinations that `is_useful` accepts. Returns whether it has any running.
  bool move_groups(Drive& source,
                   const std::function<bool(const Group&, const Drive& destination)>& is_useful);
  bool continue_rebalance();
  double get_mean_load() const;
  double get_load(const Drive& drive, uint64_t size_bytes) const;

  ClusterState& state_;
  Placement& placement_;
  FailureDetector& detector_;
};

// Fails if the command is resumed, and first ran on other drives or incarnations.
Status bind_command_to_drives(CommandExecution execution, const DriveList& drives);

// Whether a group that has volumes, or may get some, names the drive in its active or pending epoch.
bool has_replicas(const Drive& drive);

}  // namespace twinblock::manager
