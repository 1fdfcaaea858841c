#include "tools/bench/load_generator.h"

#include <map>
#include <thread>

#include "io/task_scope.h"

namespace twinblock::bench {
namespace {

// An open loop that falls this far behind delays arrivals, which still count from their intended time.
constexpr uint64_t kMaxBytesInFlight = 256 << 20;
constexpr uint64_t kMaxArrivalsPerPoll = 64;
// A prime above any block count, so multiplying by it permutes the blocks of a volume.
constexpr uint64_t kScatterMultiplier = 2654435761;

class LoadGenerator {
 public:
  LoadGenerator(Environment& environment, WorkerContext& context, size_t worker_index,
                std::span<NodeVolume> volumes)
      : environment_(environment),
        context_(context),
        options_(context.plan.options),
        block_count_(context.plan.get_volume_block_count()),
        log_block_count_(std::log(static_cast<double>(block_count_) + 1)),
        interval_(convert_seconds(options_.interval_seconds)),
        start_time_(context.state.start_time),
        end_time_(start_time_ + convert_seconds(options_.seconds)),
        intervals_(context.shared.intervals.subspan(worker_index * context.shared.interval_count,
                                                    context.shared.interval_count)) {
    for (NodeVolume& entry : volumes) {
      const PlannedVolume& planned = context.plan.volumes[entry.volume_index];
      cumulative_weights_.push_back(cumulative_weights_.back() +
                                    planned.weight / static_cast<double>(planned.node_indexes.size()));
      sources_.push_back({.volume = &*entry.volume,
                          .volume_latencies = &volume_latencies_[entry.volume_index],
                          .node_index = entry.node_index,
                          .scatter_offset = static_cast<uint32_t>(Random(entry.volume_index)()),
                          .is_shared = planned.is_shared});
    }
    // Takes the page faults before the measurement.
    std::ranges::fill(intervals_, LatencyHistogram());
  }

  Task<> run() {
    co_await sleep_until(environment_, start_time_ - convert_seconds(options_.warmup_seconds));
    if (options_.rate > 0) {
      co_await run_open_loop();
    } else {
      start_closed_loops();
    }
    co_await operations_.wait_for_all();
    publish_measurements();
  }

 private:
  struct Source {
    CheckedVolume* volume = nullptr;
    LatencyHistogram* volume_latencies = nullptr;
    uint64_t operation_count = 0;
    uint64_t next_sequential_block = 0;
    uint32_t node_index = 0;
    uint32_t scatter_offset = 0;
    bool is_shared = false;
  };
  struct Operation {
    Source* source = nullptr;
    uint64_t block = 0;
    bool is_read = false;
  };

  Task<> run_open_loop() {
    const double mean_gap_ns = 1e9 / (options_.rate * cumulative_weights_.back());
    const uint64_t max_in_flight_count =
        kMaxBytesInFlight / std::max<uint64_t>(options_.block_size_bytes, kBlockSize);
    TimePoint arrival_time = environment_.get_time();
    for (uint64_t overdue_count = 0;;) {
      const double gap_ns = -mean_gap_ns * std::log(1 - environment_.get_random().draw_fraction());
      arrival_time += Duration(std::llround(std::min(gap_ns, 1e18)));
      const Operation operation = draw_operation(0, sources_.size());
      const TimePoint now = environment_.get_time();
      if (std::max(arrival_time, now) >= end_time_) co_return;
      if (arrival_time > now || ++overdue_count % kMaxArrivalsPerPoll == 0)
        co_await sleep_until(environment_, arrival_time);
      while (in_flight_count_ >= max_in_flight_count) co_await sleep_for(environment_, 100us);
      operations_.spawn(run_arrival(operation, arrival_time));
    }
  }

  Task<> run_arrival(Operation operation, TimePoint arrival_time) {
    ++in_flight_count_;
    const Status status = co_await start_operation(operation);
    record_operation(operation, status, arrival_time, environment_.get_time());
    --in_flight_count_;
  }

  void start_closed_loops() {
    for (size_t first = 0, end = 0; first < sources_.size(); first = end) {
      while (end < sources_.size() && sources_[end].node_index == sources_[first].node_index) ++end;
      for (uint32_t slot = 0; slot < options_.queue_depth; ++slot)
        operations_.spawn(run_closed_loop(first, end));
    }
  }

  Task<> run_closed_loop(size_t first_source, size_t end_source) {
    Operation next = draw_operation(first_source, end_source);
    for (TimePoint submission_time = environment_.get_time(); submission_time < end_time_;) {
      const Operation operation = std::exchange(next, draw_operation(first_source, end_source));
      const Status status = co_await start_operation(operation);
      const TimePoint now = environment_.get_time();
      record_operation(operation, status, std::exchange(submission_time, now), now);
      if (status.is_ok()) continue;
      // A fenced attachment fails without suspending.
      co_await sleep_for(environment_, 10ms);
      submission_time = environment_.get_time();
    }
  }

  // Drawn ahead of its submission, so that its history is in the cache by then.
  Operation draw_operation(size_t first_source, size_t end_source) {
    Random& random = environment_.get_random();
    const double* const weights = cumulative_weights_.data();
    const double position = std::lerp(weights[first_source], weights[end_source], random.draw_fraction());
    Source& source =
        sources_[std::upper_bound(weights + first_source + 1, weights + end_source, position) - weights - 1];
    const Operation operation{&source, draw_block(source),
                              random.draw_fraction() * 100 < options_.read_percent};
    __builtin_prefetch(&source.volume->get_history(operation.block), 1);
    return operation;
  }

  uint64_t draw_block(Source& source) {
    Random& random = environment_.get_random();
    switch (options_.distribution) {
      case Distribution::kZipf: {
        // The inverse of the continuous Zipf distribution with exponent 1.
        const auto rank = static_cast<uint64_t>(std::exp(random.draw_fraction() * log_block_count_));
        return (rank * kScatterMultiplier + source.scatter_offset) % block_count_;
      }
      case Distribution::kUniform:
        return random.draw_below(block_count_);
      case Distribution::kSequential:
        return source.next_sequential_block++ % block_count_;
      case Distribution::kSingleBlock:
        break;
    }
    return 0;
  }

  static Task<Status> start_operation(const Operation& operation) {
    CheckedVolume& volume = *operation.source->volume;
    return operation.is_read ? volume.read(operation.block, 1) : volume.write(operation.block);
  }

  // An IO that ends after the measurement counts in its last interval, so no stall goes unreported.
  void record_operation(const Operation& operation, const Status& status, TimePoint submission_time,
                        TimePoint now) {
    if (!status.is_ok()) return context_.record_error(status);
    if (now < start_time_) return;
    const Duration latency = now - submission_time;
    intervals_[std::min<size_t>((now - start_time_) / interval_, intervals_.size() - 1)].record(latency);
    operation.source->volume_latencies->record(latency);
    ++operation.source->operation_count;
    if (operation.is_read) context_.state.read_latencies.record(latency);
    if (operation.source->is_shared) context_.state.shared_volume_latencies.record(latency);
    context_.state.last_completion_time = now;
  }

  void publish_measurements() {
    for (const Source& source : sources_)
      context_.shared.node_operation_counts[source.node_index] += source.operation_count;
    for (const auto& [volume_index, latencies] : volume_latencies_) {
      VolumeMeasurements& volume = context_.shared.volumes[volume_index];
      while (volume.is_locked.exchange(true)) std::this_thread::yield();
      volume.latencies.merge(latencies);
      volume.is_locked = false;
    }
  }

  Environment& environment_;
  WorkerContext& context_;
  const Options& options_;
  uint64_t block_count_;
  double log_block_count_;
  Duration interval_;
  TimePoint start_time_;
  TimePoint end_time_;
  std::span<LatencyHistogram> intervals_;
  std::map<uint32_t, LatencyHistogram> volume_latencies_;
  std::vector<Source> sources_;
  std::vector<double> cumulative_weights_{0};
  uint64_t in_flight_count_ = 0;
  TaskScope operations_{environment_};
};

}  // namespace

Task<> generate_load(Environment& environment, WorkerContext& context, size_t worker_index,
                     std::span<NodeVolume> volumes) {
  LoadGenerator generator(environment, context, worker_index, volumes);
  co_await generator.run();
}

}  // namespace twinblock::bench
