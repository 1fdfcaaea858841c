#pragma once

#include "sim/divergence_oracle.h"

namespace twinblock::sim {

// Does what the cluster's status asks for, after the faults have ended. It acts only where the injected
// faults explain the request, and states only what is true. Any other wait ends in a timeout.
class SimulatedOperator {
 public:
  SimulatedOperator(RunContext& context, Cluster& cluster, DamageLog& damage, LossOracle& oracle)
      : context_(context), cluster_(cluster), damage_(damage), oracle_(oracle) {}

  // Every group serves reads, although a destroyed target is still absent.
  Status wait_for_availability();
  Status wait_for_health();
  // A healthy cluster may have a failed drive whose copies have been rebuilt.
  Status wait_for_all_drives();
  void replace_destroyed_targets();

 private:
  Status wait_for_status(const std::function<bool(const pb::ClusterStatus&)>& condition);
  // Each of these returns whether it has acted.
  bool repair_failed_drives(const pb::ClusterStatus& status);
  bool resume_drained_targets(const pb::ClusterStatus& status);
  bool recover_metadata(bool allows_missing_targets);
  bool resolve_waits(const pb::ClusterStatus& status);
  bool resolve_wait(const pb::ClusterStatus& status, const pb::Problem& problem);
  bool confirm_metadata(const pb::ClusterStatus& status, pb::WaitCause cause);
  bool erase_drives(const std::set<std::string>& drive_uuids);
  bool confirm_drives(const pb::ClusterStatus& status, bool accepts_torn_blocks);
  bool accept_torn_blocks(const pb::ClusterStatus& status);
  bool accept_unproven_groups(std::span<const uint32_t> group_ids);
  bool add_target(const pb::ClusterStatus& status);
  std::set<std::string> list_destroyed_drives(const pb::ClusterStatus& status);
  bool salvage_volumes(const pb::ClusterStatus& status, const pb::Problem& problem);

  bool is_any_group_recovering() const;
  bool is_operator_salvage_running() const;
  bool needs_forced_recovery(const pb::ClusterStatus& status);
  bool delete_diverged_replicas(const pb::ClusterStatus& status);
  void check_recovery_times(const pb::ClusterStatus& status);
  bool is_explained(const pb::Problem& problem);
  std::set<std::string> list_restored_drives(const pb::ClusterStatus& status);
  std::set<std::string> list_drives_of_second_history();
  void erase_disk(TargetNode& target, Disk& disk);
  Status run_command(std::string_view action, const pb::AdminRequest& request);

  RunContext& context_;
  Cluster& cluster_;
  DamageLog& damage_;
  LossOracle& oracle_;
  DivergenceOracle divergence_oracle_{context_, cluster_, damage_, oracle_};
  std::map<std::pair<GroupId, Epoch>, Duration> recovery_start_times_;
  std::set<std::string> restarted_paths_;
  bool has_erased_metadata_ = false;
  bool has_recovered_unknown_volumes_ = false;
  bool has_unreported_drives_ = false;  // The last recovery was refused for that reason.
  bool has_refused_torn_blocks_ = false;
};

}  // namespace twinblock::sim
