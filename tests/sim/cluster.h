// The production managers and targets on simulated machines.
#pragma once

#include "io/task_scope.h"
#include "manager/manager.h"
#include "protocol/manager_connection.h"
#include "sim/run_context.h"
#include "sim_environment/commit_counters.h"
#include "sim_environment/metadata_service.h"
#include "target/medium_claims.h"
#include "target/target_shard.h"

namespace twinblock::sim {

// A machine that runs one program.
class Node {
 public:
  Node(RunContext& context, const std::string& name, Role role);
  virtual ~Node() = default;

  Process& get_process() const { return process_; }
  const std::string& get_name() const { return process_.get_name(); }
  bool is_running() const { return is_running_; }

  bool is_destroyed = false;  // start() then does nothing.

  uint64_t get_start_count() const { return start_count_; }
  // When the program last stopped although it may have held a block lock.
  std::optional<Duration> get_last_stop_time_with_lock() const { return last_stop_time_with_lock_; }

  // Both do nothing if the program is already in that state.
  void start();
  void crash();
  // Also drops what the disks have not made durable, and closes no connection.
  virtual void lose_power();

 protected:
  virtual void start_program() = 0;
  virtual void destroy_program() = 0;

  RunContext& context_;
  Process& process_;

 private:
  bool is_running_ = false;
  uint64_t start_count_ = 0;
  std::optional<Duration> last_stop_time_with_lock_;
};

class ManagerNode final : public Node {
 public:
  ManagerNode(RunContext& context, const std::string& name, MetadataService& metadata)
      : Node(context, name, Role::kManager), metadata_(metadata) {}

  bool is_leader() const { return manager_ && manager_->is_leader(); }
  // Precondition: is_leader().
  manager::CutService& get_cut_service() const { return *manager_->find_cut_service(); }

 private:
  void start_program() override;
  void destroy_program() override;

  MetadataService& metadata_;
  std::unique_ptr<MetadataStore> store_;
  std::unique_ptr<Manager> manager_;
};

// Each machine runs one target process, so no other process holds a lock.
class MachineLocks final : public HostLocks {
 public:
  explicit MachineLocks(std::string machine_name) : machine_name_(std::move(machine_name)) {}

  std::string get_namespace_id() const override { return machine_name_; }
  void set_lock(uint64_t /*lock_id*/, bool /*is_held*/) override {}
  bool is_held_by_other_process(uint64_t /*lock_id*/) override { return false; }

 private:
  std::string machine_name_;
};

class TargetNode final : public Node {
 public:
  TargetNode(RunContext& context, const std::string& name);

  void lose_power() override;
  // As SIGTERM: the planned stop and the seal. The program keeps running until crash() or lose_power().
  void begin_clean_stop();
  bool is_stopping() const { return !stop_tasks_.is_empty(); }
  // Whether `incarnation` belongs to a start of this target after its first `start_count` ones.
  bool has_started_since(size_t start_count, uint64_t incarnation) const {
    return std::ranges::count(std::span(incarnations_).subspan(start_count), incarnation) > 0;
  }

  // These take effect at the next start.
  std::vector<std::shared_ptr<Disk>> disks;
  std::shared_ptr<Disk> extra_disk;
  std::string host_name = get_name();

 private:
  void start_program() override;
  void destroy_program() override;
  void format_blank_disks();
  Task<> stop_cleanly();

  HostCounters counters_;
  MachineLocks host_locks_{get_name()};
  std::unique_ptr<MediumClaims> medium_claims_;
  std::vector<std::unique_ptr<TargetShard>> shards_;
  std::vector<uint64_t> incarnations_;
  TaskScope stop_tasks_{process_};
};

std::vector<std::string> list_manager_addresses(const Scenario& scenario);

inline bool is_healthy(const pb::ClusterStatus& status) { return status.health() == "ok"; }
bool requests_metadata_recovery(const pb::ClusterStatus& status);

class Cluster {
 public:
  explicit Cluster(RunContext& context);

  MetadataService metadata;
  std::deque<ManagerNode> managers;
  std::deque<TargetNode> targets;
  std::map<std::string, pb::VolumeRecord> volumes;  // As created, by name.

  bool has_forced_recovery = false;  // recover_metadata() has allowed missing targets.

  // The administrator suffers no faults.
  Process& get_administrator() const { return administrator_; }
  Task<Result<pb::AdminReply>> call_admin(pb::AdminRequest request, Duration timeout = 30s);
  Result<pb::AdminReply> run_admin(const pb::AdminRequest& request, Duration timeout = 30s);
  Result<pb::AdminReply> show_volume(const std::string& name);
  // Waits until the probations of evicted drives and the blocks of pairs of targets have ended.
  Status wait_for_whole_pool();
  // For a healed cluster. If it fails beside such a drive or a nearly full one, it is repeated afterwards.
  Result<pb::AdminReply> create_volume(const std::string& name, uint64_t size_bytes);
  // Reads the metadata directly, which takes no virtual time.
  // `unfenced_volume_ids` gets those with an incomplete fence.
  std::vector<pb::VolumeState> list_stored_volumes(std::set<uint64_t>* unfenced_volume_ids = nullptr) const;
  // Follows the documented procedure: does nothing unless the manager asks for it.
  Task<> recover_metadata(bool allows_missing_targets);
  // Polls the status until `condition` holds. Returns the last status as an error after `timeout`.
  Status wait_for_status(const std::function<bool(const pb::ClusterStatus&)>& condition, Duration timeout);

 private:
  RunContext& context_;
  Process& administrator_;
  ManagerConnection connection_;
};

}  // namespace twinblock::sim
