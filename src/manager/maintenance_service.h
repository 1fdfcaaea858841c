// Planned changes to targets and drives: stop, drain, remove and rebalance. None of them reduces a group
// below one in_sync replica, and a move adds its destination before it drops its source.
#pragma once

#include "manager/groups/replica_mover.h"
#include "manager/health/failure_detector.h"
#include "manager/outbox.h"
#include "manager/state/cluster_state.h"

namespace twinblock::manager {

class MaintenanceService {
 public:
  MaintenanceService(ClusterState& state, Placement& placement, FailureDetector& detector, Outbox& outbox)
      : state_(state),
        placement_(placement),
        mover_(state, placement),
        detector_(detector),
        outbox_(outbox) {}

  Task<Result<pb::AdminReply>> change_target(pb::ChangeTarget request, CommandExecution execution);
  // Adds what `target restart` needs to know of each target.
  void add_restart_states(pb::ClusterStatus& status) const;
  pb::AdminReply start_rebalance();
  pb::AdminReply plan_rebalance();
  pb::AdminReply cancel_rebalance();
  void start_moves() { mover_.start_moves(); }
  uint32_t count_pending_moves() const { return mover_.count_pending_moves(); }
  uint64_t find_provisionable_bytes() const { return placement_.find_provisionable_bytes(); }

 private:
  Result<Target*> find_target(const std::string& name);
  Result<DriveList> select_drives(const pb::ChangeTarget& request);
  Status select_additional_drives(const pb::ChangeTarget& request, DriveList& drives);
  Task<Result<std::string>> prepare_stop(pb::ChangeTarget request, bool is_resumed);
  void cancel_stop(Drive& drive);
  Status check_drain_space(DriveList drives);
  Result<std::string> drain_drives(const DriveList& drives);
  void resume_drives(const DriveList& drives);
  Result<std::string> remove_drives(const pb::ChangeTarget& request, const DriveList& drives);

  ClusterState& state_;
  Placement& placement_;
  ReplicaMover mover_;
  FailureDetector& detector_;
  Outbox& outbox_;
};

// Fails if the command is resumed, and first ran on other drives or incarnations.
Status bind_command_to_drives(CommandExecution execution, const DriveList& drives);

}  // namespace twinblock::manager
