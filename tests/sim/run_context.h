// The state that all parts of one simulated run share.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "base/simulation_hooks.h"
#include "protocol/target_control.pb.h"
#include "sim/scenario.h"
#include "sim_environment/simulation.h"
#include "tools/history/recorded_attachment.h"

namespace twinblock::sim {

// Block data is recognizable on the network by this prefix of its write ids.
inline constexpr uint64_t kFirstWriteId = 0xb10c0000;

struct RunOptions {
  std::set<ProtocolRule> disabled_rules;
  std::set<std::string, std::less<>> allowed_faults;  // Empty allows all.
  bool destroys_data = false;                         // Every run may destroy data on any target.
  bool uses_queues = false;                           // See create_workload_node().
  spdlog::level::level_enum trace_level = spdlog::level::off;
};

// The values of --disable-rule, indexed by ProtocolRule.
const std::vector<std::string>& list_rule_names();

// The command-line flags that select `options`, each after a space.
std::string format_flags(const RunOptions& options);

struct Violation {
  std::string check;  // Such as "G2" or "healing".
  std::string description;
};

// L9: 1.1 s of silence, the heartbeat that reports the lock, and an epoch change.
inline constexpr Duration kMaxLockRevocationTime = 2s;

using Counters = std::map<std::string, uint64_t, std::less<>>;

// Moments at which a fault or a burst of requests is most likely to expose a race.
enum class Trigger : uint8_t {
  kWrite,
  kLock,
  kBaseRead,  // A lock request, or a client's read of data: either may precede a partial write.
  kRepair,
  kInstall,
  kActivation,
  kRevocation,
  kCommit,
  kCoverageMark
};
inline constexpr size_t kTriggerCount = 9;

struct StoredAttachment {
  std::string node_name;
  std::set<uint64_t> concurrent_ids;  // Of the attachments that one commit has listed beside it.
  int64_t listing_ns = 0;             // Of the last commit that has listed it.
  int64_t end_ns = history::kNever;   // When its fence was stored as complete, or reported.
};

class RunContext final : public SimulationHooks, public history::Recorder {
 public:
  RunContext(uint64_t seed, const RunOptions& run_options);
  ~RunContext() override;

  const RunOptions& options;
  Simulation simulation;
  Random random;
  const Scenario scenario;
  history::Recording recording{*this, kFirstWriteId};
  Counters counters;
  std::optional<Violation> violation;  // The first one.
  std::array<uint64_t, kTriggerCount> trigger_counts{};
  // The two ends of the message that fired a trigger last, which later faults prefer.
  std::array<std::pair<const Process*, const Process*>, kTriggerCount> trigger_links{};
  std::map<int, uint64_t> hold_step_counts;  // Of the requests on the wire, by pb::HoldStep.
  bool are_faults_active = false;
  // A run has at most one fault after its final reads. The damage log does not describe it.
  bool has_final_fault = false;
  std::set<std::pair<GroupId, Epoch>> completed_handovers;
  // Linux resends an NBD request after each timeout without limit. While IO can only time out, it therefore
  // sees a reply only if its own timeout exceeds that of the daemon.
  Duration min_nbd_request_timeout{};
  std::map<std::string, uint32_t> target_history_ids;  // From the last update to each target, by its name.
  Duration min_nvme_request_timeout{};
  std::function<void(const history::FenceEvent&)> fence_observer;
  std::map<std::pair<GroupId, VolumeId>, std::set<Epoch>> fence_repair_epochs;
  // By volume id, then by attachment id: those that the metadata has listed.
  std::map<uint64_t, std::map<uint64_t, StoredAttachment>> stored_attachments;
  // By sender: the block locks that it has requested. Duration::max() until it sends the unlock.
  std::map<const Process*, std::map<std::pair<AttachmentId, LockId>, Duration>> unlock_times;
  std::function<void(const pb::ReplicaDeletion&)> replica_deletion_observer;
  // Sees each data request other than a probe or settle, just before it is sent.
  std::function<void(const Process& source, const Process& destination)> request_observer;

  void report_violation(std::string check, std::string description);
  void count_event(std::string_view name, uint64_t count = 1);
  // Counts this run once under "operator.<action>", and once under "operator.any".
  void count_operator_action(std::string_view action);
  void fire_trigger(Trigger trigger, const Process* destination = nullptr);
  bool may_lack_space() const { return scenario.has_small_drives || counters.contains("fault.full_drive"); }
  Duration get_elapsed_time() const { return simulation.get_elapsed_time(); }
  const std::deque<history::Operation>& get_operations() const { return operations_; }
  std::vector<history::Operation*> list_last_operations(size_t count) {
    std::vector<history::Operation*> operations;
    for (; count > 0; --count) operations.push_back(&operations_[operations_.size() - count]);
    return operations;
  }
  const std::vector<history::AttachEvent>& get_attaches() const { return attaches_; }
  history::History copy_history() const;
  bool has_marked_since(const Process& process, std::string_view mark, int64_t start_ns) const;
  bool has_any_marked_since(std::string_view mark, int64_t start_ns) const;

  bool is_rule_enabled(ProtocolRule rule) override { return !options.disabled_rules.contains(rule); }
  void mark_coverage(std::string_view mark) override;
  bool should_inject_fault(std::string_view fault_point) override;

  int64_t get_time_ns() override;
  history::Operation& add_operation(const history::Operation& operation) override {
    return operations_.emplace_back(operation);
  }
  void add_attach(const history::AttachEvent& event) override;
  void add_fence(const history::FenceEvent& event) override;

 private:
  std::map<std::string, bool, std::less<>> enabled_fault_points_;
  int64_t last_time_ns_ = 0;
  std::map<std::string, std::map<const Process*, int64_t>, std::less<>> last_mark_times_ns_;
  std::deque<history::Operation> operations_;
  std::vector<history::AttachEvent> attaches_;
  std::vector<history::FenceEvent> fences_;
};

}  // namespace twinblock::sim
