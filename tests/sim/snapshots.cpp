// S1 to S9: snapshots of two further volumes, while further nodes write them and the run's other faults
// continue. The volumes must stay linearizable through each cut, and each snapshot must pass
// tools/history/snapshot_checker.h on every copy. They have a history of their own, because the other checks
// know only layer 0.
#include "manager/snapshots/cut_service.h"
#include "protocol/hold_times.h"
#include "sim/extension.h"
#include "sim/fault_injector.h"
#include "sim/hold_disturbance.h"
#include "sim/queued_node.h"
#include "sim/snapshot_reader.h"

namespace twinblock::sim {
namespace {

constexpr std::array kLayeredVolumeNames = {"layered-1", "layered-2"};
constexpr Duration kSimulatedCutTimeout = 8s;
constexpr Duration kLayerCompletionTimeout = 60s;
// With kMaxInvalidCutCount, this stays below the limit of layers.
constexpr size_t kMaxCommandCount = 12;

class LayeredHistory final : public history::Recorder {
 public:
  explicit LayeredHistory(RunContext& context) : context_(context) {}

  int64_t get_time_ns() override { return context_.get_time_ns(); }
  history::Operation& add_operation(const history::Operation& operation) override {
    return operations_.emplace_back(operation);
  }
  void add_attach(const history::AttachEvent& event) override { attaches_.push_back(event); }
  void add_fence(const history::FenceEvent& event) override { fences_.push_back(event); }
  history::History copy_history() const {
    return {{operations_.begin(), operations_.end()}, attaches_, fences_};
  }

  history::Recording recording{*this, kFirstWriteId << 8};
  history::WorkloadOptions workload;

 private:
  RunContext& context_;
  std::deque<history::Operation> operations_;
  std::vector<history::AttachEvent> attaches_;
  std::vector<history::FenceEvent> fences_;
};

class LayerWriterNode final : public Node {
 public:
  LayerWriterNode(RunContext& context, size_t index, std::vector<AttachOptions> attachments,
                  LayeredHistory& layered_history)
      : Node(context, fmt::format("layer-writer-{}", index + 1), Role::kClient),
        attachments_(std::move(attachments)),
        history_(layered_history) {}
  ~LayerWriterNode() override { crash(); }

  void request_burst(bool should_cancel = false) {
    should_cancel_ = should_cancel;
    burst_requests_.notify_all();
  }

 private:
  void start_program() override {
    client_ =
        create_workload_node(context_, process_, {get_name(), list_manager_addresses(context_.scenario)});
    for (const AttachOptions& options : attachments_) tasks_.spawn(run_sessions(options));
  }

  void destroy_program() override {
    tasks_.cancel_all();
    client_.reset();
  }

  Task<> run_sessions(AttachOptions options) {
    for (;;) {
      const auto attachment =
          co_await history::RecordedAttachment::attach(*client_, get_name(), options, history_.recording);
      if (!attachment.is_ok()) {
        co_await sleep_for(process_, 500ms);
        continue;
      }
      do {
        co_await burst_requests_.wait();
        co_await run_burst(**attachment);
      } while (!(*attachment)->get_attachment().is_fenced() && !draw_boolean(context_.random, 0.02));
      std::ignore = co_await (*attachment)->detach();
    }
  }

  // A cancelled write is still on its way when the node confirms a hold.
  Task<> run_burst(history::RecordedAttachment& attachment) {
    const Duration request_time = context_.scenario.get_request_time();
    history::StopSignal stop(process_);
    TaskScope requests(process_);
    requests.spawn(history::run_workload(attachment, history_.workload, stop));
    co_await sleep_for(process_, draw_duration(context_.random, request_time / 4, 4 * request_time));
    stop.request_stop();
    if (!should_cancel_ && !draw_boolean(context_.random, context_.scenario.cancellation_probability))
      co_await requests.wait_for_all();
  }

  std::vector<AttachOptions> attachments_;
  LayeredHistory& history_;
  bool should_cancel_ = false;
  std::unique_ptr<ClientNode> client_;
  WaitQueue burst_requests_{process_};
  TaskScope tasks_{process_};
};

class Snapshots final : public Extension {
 public:
  explicit Snapshots(const RunComponents& components) : run_(components) {}

  void inject_snapshot() {
    // The loss oracle and the operator know only the volumes of the scenario.
    if (context_.scenario.damage_scope == DamageScope::kAnyTarget || context_.scenario.has_small_drives ||
        !start_nodes() || snapshots_.size() >= kMaxCommandCount)
      return;
    LayerWriterNode& writer = choose_element(random_, nodes_);
    if (draw_boolean(random_, 0.3)) delay_writes(writer);
    if (!start_command()) return;
    run_.injector.schedule_end(kMaxDrainTimeout + kHoldExpiryDelay, [] {});
    // A reader would repair the blocks that the fence of S9 must repair.
    if (draw_boolean(random_, 0.2)) return run_.injector.run_for(1s);
    run_.injector.spawn_admin_task(request_rounds());
    disturb_hold(run_, 1s, [this] { request_bursts(); }, writer);
  }

  void stop_workload() override {
    for (LayerWriterNode& node : nodes_) node.crash();
  }

  void check_healthy_cluster() override {
    if (nodes_.empty() || !expect_ok("a prepared layer remains", complete_prepared_layers())) return;
    if (std::ranges::all_of(kLayeredVolumeNames, [this](const char* name) { return has_volume(name); }) &&
        !context_.may_lack_space() && start_command()) {
      simulation_.run_until([this] { return snapshots_.back().status.has_value(); },
                            2 * kSimulatedCutTimeout);
      expect_ok("cannot take a snapshot", snapshots_.back().status.value_or(ErrorCode::kTimeout));
    }
    readers_.cancel_all();
    for (Snapshot& snapshot : snapshots_) {
      if (snapshot.status && snapshot.status->is_ok())
        expect_ok("cannot read " + snapshot.name, read_in_any_epoch(snapshot));
    }
  }

  void check_history() override {
    if (nodes_.empty()) return;
    const history::History history = history_.copy_history();
    const std::vector<history::Finding> findings = history::check_history(history).findings;
    if (!findings.empty()) return report_finding("G2", findings.front());
    for (const Snapshot& snapshot : snapshots_) {
      if (snapshot.observed.reads.empty()) continue;
      context_.count_event("check.snapshot");
      for (const history::Finding& finding : history::check_snapshot(history, snapshot.observed))
        report_finding("snapshot", finding);
    }
  }

 private:
  struct Snapshot {
    std::string name;
    history::ObservedSnapshot observed;
    std::optional<Status> status;  // Absent if the term has ended first.
  };

  bool expect_ok(std::string_view subject, const Status& status) {
    if (!status.is_ok()) context_.report_violation("healing", fmt::format("{}: {}", subject, status));
    return status.is_ok();
  }

  void report_finding(const char* check, const history::Finding& finding) {
    context_.report_violation(finding.verdict == history::Verdict::kUndecided ? "undecided" : check,
                              format_finding(finding));
  }

  bool start_nodes() {
    if (!nodes_.empty()) return true;
    history_.workload = context_.scenario.workload;
    history_.workload.block_count = choose_value(random_, {1, 2, 4});
    history_.workload.queue_depth = choose_value(random_, {1, 2});
    for (const char* name : kLayeredVolumeNames) run_.injector.spawn_admin_task(create_volume(name));
    run_.injector.run_for(500ms);
    std::array<std::vector<AttachOptions>, 3> attachments;
    for (size_t index = 0; index < kLayeredVolumeNames.size(); ++index) {
      AttachOptions options{
          .volume_name = kLayeredVolumeNames.at(index),
          .mode = draw_boolean(random_) ? pb::ATTACHMENT_MODE_SHARED : pb::ATTACHMENT_MODE_EXCLUSIVE,
          .preempt = true,
          .io_timeout = context_.scenario.io_timeout};
      attachments.at(index).push_back(options);
      if (options.mode == pb::ATTACHMENT_MODE_EXCLUSIVE) options.mode = pb::ATTACHMENT_MODE_READ_ONLY;
      attachments.back().push_back(options);
    }
    for (std::vector<AttachOptions>& options : attachments)
      nodes_.emplace_back(context_, nodes_.size(), std::move(options), history_).start();
    run_.injector.run_for(500ms);
    return !context_.violation;
  }

  Task<> create_volume(const char* name) {
    pb::AdminRequest request;
    request.mutable_create_volume()->set_name(name);
    request.mutable_create_volume()->set_size_bytes(history_.workload.block_count * kBlockSize);
    request.mutable_create_volume()->set_copy_count(context_.scenario.volumes.front().copy_count);
    std::ignore = co_await run_.cluster.call_admin(request);
  }

  bool has_volume(const char* name) { return run_.cluster.show_volume(name).is_ok(); }

  void request_bursts() {
    for (LayerWriterNode& node : nodes_) {
      if (draw_boolean(random_, 0.8)) node.request_burst();
    }
  }

  // Also after the expiry of a hold, when writers in different layers may run at once.
  Task<> request_rounds() {
    for (int round = 0; round < 12; ++round) {
      request_bursts();
      co_await sleep_for(run_.cluster.get_administrator(), draw_duration(random_, 10ms, 800ms));
    }
  }

  // One replica gets the writes of `writer` only after the cut.
  void delay_writes(LayerWriterNode& writer) {
    const Process& target = run_.injector.choose_target().get_process();
    const Duration duration = draw_duration(random_, 100ms, 3s);
    spdlog::info("FAULT connections {} -> {} stall for {:.3f} s", writer.get_name(), target.get_name(),
                 to_seconds(duration));
    simulation_.get_fabric().stall_connections(writer.get_process(), target, duration);
    writer.request_burst(draw_boolean(random_));
  }

  bool start_command() {
    const auto leader = std::ranges::find_if(run_.cluster.managers, &ManagerNode::is_leader);
    if (leader == run_.cluster.managers.end()) return false;
    Snapshot& snapshot = snapshots_.emplace_back(Snapshot{fmt::format("snapshot-{}", snapshots_.size() + 1)});
    manager::CutService& cuts = leader->get_cut_service();
    cuts.spawn_task(run_command(leader->get_process(), cuts, snapshot));
    return true;
  }

  Task<> run_command(Process& leader, manager::CutService& cuts, Snapshot& snapshot) {
    co_await sleep_for(leader, 0s);
    snapshot.observed.invoke_ns = context_.get_time_ns();
    const Result<manager::CutResult> result =
        co_await cuts.run_cut({.volume_names = {kLayeredVolumeNames.begin(), kLayeredVolumeNames.end()},
                               .snapshot_name = snapshot.name,
                               .timeout = kSimulatedCutTimeout});
    snapshot.observed.response_ns = context_.get_time_ns();
    snapshot.status = result.get_status();
    spdlog::info("ADMIN create {}: {}", snapshot.name, *snapshot.status);
    if (!result.is_ok()) co_return;
    context_.count_event("total.snapshots");
    context_.count_event("total.invalid_cuts", result->invalid_cut_count);
    readers_.spawn(read_amid_faults(snapshot));
  }

  Task<> read_amid_faults(Snapshot& snapshot) {
    for (const Duration delay : {0s, 3s}) {
      co_await sleep_for(run_.cluster.get_administrator(), delay);
      std::ignore = co_await read_snapshot(snapshot);
    }
  }

  // A healthy cluster still moves replicas.
  Status read_in_any_epoch(Snapshot& snapshot) {
    Status status = simulation_.run_task(read_snapshot(snapshot));
    for (int attempt = 0; attempt < 10 && status.get_code() == ErrorCode::kStaleEpoch; ++attempt) {
      simulation_.run_for(500ms);
      status = simulation_.run_task(read_snapshot(snapshot));
    }
    return status;
  }

  // A metadata recovery can lose a volume whose targets are absent, but no snapshot of a volume that it
  // finds.
  Task<Status> read_snapshot(Snapshot& snapshot) {
    Status first_error;
    for (const char* name : kLayeredVolumeNames) {
      pb::AdminRequest request;
      request.mutable_show_volume()->set_name(name);
      const Result<pb::AdminReply> reply = co_await run_.cluster.call_admin(request);
      if (reply.get_code() == ErrorCode::kNotFound && run_.cluster.has_forced_recovery) continue;
      if (!reply.is_ok()) co_return reply.get_status();
      const auto& records = reply->volume().volume().snapshots();
      const auto record = std::ranges::find(records, snapshot.name, &pb::SnapshotRecord::name);
      if (record == records.end()) co_return make_error(ErrorCode::kNotFound, "volume {} lacks it", name);
      Status status = co_await read_snapshot_copies(run_.cluster.get_administrator(), *reply,
                                                    LayerNumber{record->layer_number()},
                                                    history_.workload.block_count, snapshot.observed.reads);
      // That salvage marks every block of its groups as lost.
      if (status.get_code() == ErrorCode::kDataLoss &&
          context_.counters.contains("operator.accept_total_loss"))
        continue;
      if (first_error.is_ok()) first_error = std::move(status);
    }
    co_return first_error;
  }

  // The exclusive writers are dead, so this needs the operator's fence.
  Status complete_prepared_layers() {
    for (const LayerWriterNode& node : nodes_) {
      pb::AdminRequest request;
      request.mutable_fence_whole_node()->set_name(node.get_name());
      std::ignore = run_.cluster.run_admin(request);
    }
    const auto has_prepared_layer = [](const pb::VolumeState& state) {
      return state.volume().layers().prepared_layer() != 0;
    };
    for (Duration time{}; std::ranges::any_of(run_.cluster.list_stored_volumes(), has_prepared_layer);
         time += 1s) {
      if (time > kLayerCompletionTimeout) return ErrorCode::kTimeout;
      simulation_.run_for(1s);
    }
    return {};
  }

  RunComponents run_;
  RunContext& context_ = run_.context;
  Simulation& simulation_ = context_.simulation;
  Random& random_ = context_.random;
  LayeredHistory history_{context_};
  std::deque<LayerWriterNode> nodes_;
  std::deque<Snapshot> snapshots_;
  TaskScope readers_{run_.cluster.get_administrator()};
};

const ExtensionRegistration kSnapshotRegistration({
    .name = "snapshots",
    .create = create_extension<Snapshots>,
    .faults = {{"snapshot", call_method<&Snapshots::inject_snapshot>, 4, 2}},
});

}  // namespace
}  // namespace twinblock::sim
