// L9 and L10: further nodes add to the counters of one block, while they are paused, killed and cut off, and
// while the other faults of the run continue. From scenario version 2 on, they also overwrite a counter.
#include "sim/extension.h"
#include "sim/fault_injector.h"
#include "sim/queued_node.h"

namespace twinblock::sim {
namespace {

constexpr const char* kCounterVolumeName = "counters";
// The write audit takes the first 8 bytes of a sector for a write id.
constexpr uint64_t kExactOffset = 8;
constexpr std::array<uint64_t, 2> kGapOffsets = {16, 4088};
// Each write of this counter's block sets its upper half to a new generation.
constexpr uint64_t kWrittenOffset = kBlockSize + 16;
constexpr int kGenerationShift = 32;
constexpr size_t kNodeCount = 3;
constexpr int kRoundCount = 12;  // After each injection.
constexpr Duration kRoundInterval = 400ms;

struct RecordedAddition {
  uint64_t offset_bytes = 0;
  Addition addition;
  int64_t invoke_ns = 0;
  std::optional<int64_t> success_ns;
};

struct RecordedWrite {
  int64_t invoke_ns = 0;
  int64_t success_ns = history::kNever;
};

struct CounterHistory {
  std::deque<RecordedAddition> additions;
  std::deque<RecordedWrite> writes = {{-1, -1}};  // By generation.
};

class AdderNode final : public Node {
 public:
  AdderNode(RunContext& context, size_t index, pb::AttachmentMode mode, CounterHistory& counter_history)
      : Node(context, fmt::format("adder-{}", index + 1), Role::kClient),
        mode_(mode),
        additions_(counter_history.additions),
        writes_(counter_history.writes) {}
  ~AdderNode() override { crash(); }

  void request_burst() { burst_requests_.notify_all(); }

 private:
  void start_program() override {
    client_ =
        create_workload_node(context_, process_, {get_name(), list_manager_addresses(context_.scenario)});
    tasks_.spawn(run_sessions());
  }

  void destroy_program() override {
    tasks_.cancel_all();
    client_.reset();
  }

  Task<> run_sessions() {
    const AttachOptions options{.volume_name = kCounterVolumeName,
                                .mode = mode_,
                                .preempt = true,
                                .io_timeout = context_.scenario.io_timeout};
    while (true) {
      const auto attachment = co_await client_->attach(options);
      TaskScope bursts(process_);
      do {
        co_await burst_requests_.wait();
        for (int count = 0; count < 2 && attachment.is_ok(); ++count)
          bursts.spawn(run_additions(**attachment));
      } while (attachment.is_ok() && !(*attachment)->is_fenced());
    }
  }

  Task<> overwrite_counter(Attachment& attachment) {
    const uint64_t value = writes_.size() << kGenerationShift;
    std::vector<std::byte> block(kBlockSize);
    std::ranges::copy(get_object_bytes(value), block.begin() + kWrittenOffset % kBlockSize);
    writes_.push_back({context_.get_time_ns()});
    RecordedWrite& record = writes_.back();
    const Status status = co_await attachment.write(kBlockSize, block);
    if (status.is_ok()) record.success_ns = context_.get_time_ns();
    spdlog::info("write of the counter value {}: {}", value, status);
  }

  Task<> run_additions(Attachment& attachment) {
    Random& random = context_.random;
    const bool uses_written_counter = context_.scenario.version >= 2 && draw_boolean(random);
    for (int count = 0; count < 2; ++count) {
      if (uses_written_counter && draw_boolean(random, 0.3)) co_await overwrite_counter(attachment);
      const uint64_t offset_bytes =
          uses_written_counter
              ? kWrittenOffset
              : choose_value(random, {kExactOffset, kGapOffsets[0], kGapOffsets[0], kGapOffsets[1]});
      const bool allows_gaps = offset_bytes != kExactOffset && draw_boolean(random, 0.9);
      additions_.push_back({offset_bytes, {1 + random.draw_below(5), allows_gaps}, context_.get_time_ns()});
      RecordedAddition& record = additions_.back();
      const Status status = co_await attachment.fetch_and_add(offset_bytes, record.addition);
      if (status.is_ok()) record.success_ns = context_.get_time_ns();
      spdlog::info("addition of {} at {} returns {}: {}", record.addition.addend, offset_bytes,
                   record.addition.previous_value, status);
    }
  }

  pb::AttachmentMode mode_;
  std::deque<RecordedAddition>& additions_;
  std::deque<RecordedWrite>& writes_;
  std::unique_ptr<ClientNode> client_;
  WaitQueue burst_requests_{process_};
  TaskScope tasks_{process_};
};

class CounterLoad final : public Extension {
 public:
  explicit CounterLoad(const RunComponents& components)
      : context_(components.context), cluster_(components.cluster), injector_(components.injector) {}

  void inject_load() {
    // The loss oracle and the operator know only the volumes of the scenario.
    if (context_.scenario.damage_scope == DamageScope::kAnyTarget || !start_nodes()) return;
    AdderNode& node = choose_element(context_.random, nodes_);
    injector_.spawn_admin_task(request_rounds());
    const Duration request_time = context_.scenario.get_request_time();
    injector_.run_for(draw_duration(context_.random, request_time / 4, 16 * request_time));
    if (!node.is_running() || node.get_process().is_paused()) return;
    switch (context_.random.draw_below(4)) {
      case 0:
        return injector_.stop_node(node, draw_boolean(context_.random));
      case 1:
        return injector_.block_links({&node.get_process()}, injector_.list_processes(), false);
      case 2:
        return lose_write_replies(node);
      default:
        return injector_.pause_node(node, draw_duration(context_.random, 1s, 4s));
    }
  }

  void stop_workload() override {
    for (AdderNode& node : nodes_) node.crash();
  }

  void check_history() override {
    for (const uint64_t offset_bytes : {kExactOffset, kGapOffsets[0], kGapOffsets[1], kWrittenOffset})
      check_counter(offset_bytes);
    check_generations();
  }

 private:
  // L9: the node must learn from the replicas what became of its write.
  void lose_write_replies(AdderNode& node) {
    auto& link = context_.trigger_links[to_integer(Trigger::kWrite)] = {};
    if (!context_.simulation.run_until([&] { return link.first == &node.get_process(); }, kRoundInterval))
      return;
    injector_.pause_node(node, draw_duration(context_.random, 1s, 4s));
    const Duration request_time = context_.scenario.get_request_time();
    injector_.run_for(draw_duration(context_.random, request_time / 16, 2 * request_time));
    for (const TargetNode& target : cluster_.targets)
      context_.simulation.get_fabric().reset_connections(node.get_process(), target.get_process());
  }

  bool start_nodes() {
    if (!nodes_.empty()) return true;
    const bool is_exclusive = draw_boolean(context_.random, 0.2);
    injector_.spawn_admin_task(create_volume());
    injector_.run_for(500ms);
    for (size_t index = 0; index < (is_exclusive ? 1 : kNodeCount); ++index) {
      nodes_
          .emplace_back(context_, index,
                        is_exclusive ? pb::ATTACHMENT_MODE_EXCLUSIVE : pb::ATTACHMENT_MODE_SHARED, history_)
          .start();
    }
    injector_.run_for(500ms);
    return !context_.violation;
  }

  Task<> create_volume() {
    pb::AdminRequest request;
    request.mutable_create_volume()->set_name(kCounterVolumeName);
    request.mutable_create_volume()->set_size_bytes(context_.scenario.version >= 2 ? 2 * kBlockSize
                                                                                   : kBlockSize);
    request.mutable_create_volume()->set_copy_count(context_.scenario.volumes.front().copy_count);
    std::ignore = co_await cluster_.call_admin(request);
  }

  Task<> request_rounds() {
    for (int round = 0; round < kRoundCount; ++round) {
      for (AdderNode& node : nodes_) node.request_burst();
      co_await sleep_for(cluster_.get_administrator(), kRoundInterval);
    }
  }

  // The returned intervals must be disjoint and in real-time order. Only failed exact additions explain a gap
  // in theirs.
  void check_counter(uint64_t offset_bytes) {
    std::vector<RecordedAddition> successes;
    uint64_t failed_sum = 0;
    for (const RecordedAddition& record : history_.additions) {
      if (record.offset_bytes != offset_bytes) continue;
      if (record.success_ns) {
        successes.push_back(record);
      } else {
        failed_sum += record.addition.addend;
      }
    }
    std::ranges::sort(successes, {},
                      [](const RecordedAddition& record) { return record.addition.previous_value; });
    uint64_t end_value = 0;
    uint64_t successful_sum = 0;
    int64_t last_invoke_ns = 0;
    for (const RecordedAddition& record : successes) {
      const uint64_t value = record.addition.previous_value;
      // check_generations() orders the additions that follow different writes.
      if (offset_bytes == kWrittenOffset && value >> kGenerationShift != end_value >> kGenerationShift)
        last_invoke_ns = 0;
      const auto report_violation = [&](std::string_view problem) {
        context_.report_violation(
            "L10", fmt::format("the value {} of the counter at {} {}", value, offset_bytes, problem));
      };
      if (value < end_value) report_violation("belongs to two additions");
      if (record.success_ns < last_invoke_ns)
        report_violation("was returned before a lower one was requested");
      if (offset_bytes == kExactOffset && value > successful_sum + failed_sum)
        report_violation("includes an addition twice");
      end_value = value + record.addition.addend;
      successful_sum += record.addition.addend;
      last_invoke_ns = std::max(last_invoke_ns, record.invoke_ns);
      context_.count_event("check.L10");
    }
  }

  // A write and the additions to its value are contiguous in any valid order. So of two such generations,
  // only one can have an operation that ended before one of the other began.
  void check_generations() {
    std::deque<RecordedWrite> intervals = history_.writes;  // The last start and the first end.
    for (const RecordedAddition& record : history_.additions) {
      if (record.offset_bytes != kWrittenOffset || !record.success_ns) continue;
      const uint64_t generation = record.addition.previous_value >> kGenerationShift;
      if (generation >= intervals.size() || record.success_ns < history_.writes[generation].invoke_ns) {
        return context_.report_violation(
            "L10", fmt::format("an addition returns generation {} before its write", generation));
      }
      intervals[generation].invoke_ns = std::max(intervals[generation].invoke_ns, record.invoke_ns);
      intervals[generation].success_ns = std::min(intervals[generation].success_ns, *record.success_ns);
      context_.count_event("check.L10_after_write");
    }
    for (size_t first = 0; first < intervals.size(); ++first) {
      for (size_t second = first + 1; second < intervals.size(); ++second) {
        if (intervals[first].success_ns < intervals[second].invoke_ns &&
            intervals[second].success_ns < intervals[first].invoke_ns) {
          return context_.report_violation(
              "L10",
              fmt::format("the additions to generations {} and {} of the written counter have no valid order",
                          first, second));
        }
      }
    }
  }

  RunContext& context_;
  Cluster& cluster_;
  FaultInjector& injector_;
  CounterHistory history_;
  std::deque<AdderNode> nodes_;
};

const ExtensionRegistration kRegistration({
    .name = "counter_load",
    .create = create_extension<CounterLoad>,
    .faults = {{"counter_load", call_method<&CounterLoad::inject_load>, 3}},
});

}  // namespace
}  // namespace twinblock::sim
