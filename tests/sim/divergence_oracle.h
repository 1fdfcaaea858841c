// M6: decides whether the faults and the operator's statements explain what the manager says about diverged
// replicas.
#pragma once

#include "sim/loss_oracle.h"

namespace twinblock::sim {

class DivergenceOracle {
 public:
  DivergenceOracle(RunContext& context, Cluster& cluster, DamageLog& damage, LossOracle& oracle)
      : context_(context), cluster_(cluster), damage_(damage), oracle_(oracle) {}

  // Call it before the salvage, acceptance or confirmation that ends the wait with `cause`.
  void record_statement(const pb::ClusterStatus& status, pb::WaitCause cause);
  // Runs `delete_replicas`. Each diverged replica that the manager deletes meanwhile must have missed an
  // event that can fork its group.
  void check_deletions(const std::function<void()>& delete_replicas);
  // If `refusal`, a result of `cluster recover-metadata`, rightly asks for a choice between two histories,
  // returns the value of --set-aside that keeps the served one.
  std::optional<std::string> choose_replica_to_set_aside(const Status& refusal);
  // Whether `refusal` asks for --accept-mixed-volumes, and each volume that it names has several groups, of
  // which `request` sets one aside.
  bool may_mix_volumes(const Status& refusal, const pb::RecoverMetadata& request) const;

 private:
  bool has_unprovable_epoch(GroupId group_id, const std::string& target_name);
  bool has_missed_fork(GroupId group_id, const DriveImage& image);

  RunContext& context_;
  Cluster& cluster_;
  DamageLog& damage_;
  LossOracle& oracle_;
  std::map<GroupId, int64_t> last_statement_times_ns_;
};

// The volumes for which `status` asks for --accept-mixed-volumes.
std::set<std::string> list_mixed_volume_names(const Status& status);

// Returns whether `status`, a result of `cluster delete-diverged-replicas`, needs --accept-data-loss.
// Reports a violation if the drives and targets contradict its reason.
bool check_deletion_refusal(RunContext& context, DamageLog& damage, const Status& status);

}  // namespace twinblock::sim
