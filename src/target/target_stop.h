// The clean stop of a shard. The planned stop moves the epochs away (R6). The seal closes admission
// permanently, drains the drives and stores their final commit sequences at the manager (E6).
#pragma once

#include <set>

#include "io/task_scope.h"
#include "target/target_drive.h"

namespace twinblock {

// See TargetShard::prepare_stop().
Task<Status> request_planned_stop(Environment& environment, Network& control_network,
                                  const TargetShardOptions& options);

class ShardSeal {
 public:
  ShardSeal(ShardContext& shard, const std::vector<std::unique_ptr<TargetDrive>>& drives)
      : drives_(drives), confirmations_(shard.environment), tasks_(shard.environment) {}

  // From then on, the shard must apply no group record.
  void start();
  bool is_started() const { return is_started_; }
  void handle_update(const pb::TargetUpdate& update);
  // Precondition: is_started().
  Task<Status> wait_for_manager(TimePoint deadline);

 private:
  const std::vector<std::unique_ptr<TargetDrive>>& drives_;
  bool is_started_ = false;
  std::set<std::string> unconfirmed_uuids_;
  WaitQueue confirmations_;
  TaskScope tasks_;
};

}  // namespace twinblock
