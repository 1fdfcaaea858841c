#include "tools/bench/benchmark.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "base/files.h"
#include "base/quoted_text.h"
#include "platform/uring/uring_environment.h"
#include "tools/bench/interruption.h"
#include "tools/bench/volume_administrator.h"
#include "tools/bench/worker_pool.h"

namespace twinblock::bench {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kPollInterval = 20ms;
constexpr Duration kCpuSampleInterval = 200ms;
constexpr Duration kStartDelay = 50ms;
constexpr double kUsableFileFraction = 0.9;

class Coordinator {
 public:
  Coordinator(const ClusterConfig& config, const WorkloadPlan& plan, size_t worker_count)
      : config_(config), plan_(plan), options_(plan.options), shared_(plan, worker_count) {}

  Result<Report> run(const IntervalCallback& on_interval) {
    TWINBLOCK_RETURN_IF_ERROR(workers_.start_workers(config_, plan_));
    TWINBLOCK_RETURN_IF_ERROR(run_phase(Phase::kAttach));
    if (options_.should_prefill) TWINBLOCK_RETURN_IF_ERROR(run_phase(Phase::kPrefill));
    TWINBLOCK_RETURN_IF_ERROR(run_phase(Phase::kConnect));
    const Result<CpuUsage> cpu_usage = measure(on_interval);
    if (!cpu_usage.is_ok()) return cpu_usage.get_status();
    TWINBLOCK_RETURN_IF_ERROR(wait_for_phase());

    // Before the final read, which would repair a difference.
    const auto comparison = compare_copies(config_, plan_);
    if (!comparison.is_ok()) return comparison.get_status();
    TWINBLOCK_RETURN_IF_ERROR(run_phase(Phase::kVerify));
    if (options_.should_discard) TWINBLOCK_RETURN_IF_ERROR(run_phase(Phase::kDiscard));
    TWINBLOCK_RETURN_IF_ERROR(run_phase(Phase::kDetach));

    Report report = create_report(plan_, shared_, *cpu_usage);
    report["compared_bytes"] = comparison->compared_block_count * kBlockSize;
    report["differing_blocks"] = comparison->differing_block_count;
    report["copies_identical"] = comparison->are_copies_identical();
    report["start_unix_seconds"] = start_unix_seconds_;
    return report;
  }

 private:
  Status run_phase(Phase phase) {
    spdlog::debug("benchmark phase {}", static_cast<int>(phase));
    workers_.request_phase(phase);
    return wait_for_phase();
  }

  // Returns at the deadline, or without one when the workers have completed their phase.
  Status wait_for_phase(TimePoint deadline = kNoDeadline) {
    for (TimePoint now = Clock::now(); now < deadline; now = Clock::now()) {
      TWINBLOCK_RETURN_IF_ERROR(check_interruption());
      const Result<bool> is_complete = workers_.is_phase_complete();
      if (!is_complete.is_ok() || (*is_complete && deadline == kNoDeadline)) return is_complete.get_status();
      std::this_thread::sleep_for(std::min(kPollInterval, deadline - now));
    }
    return {};
  }

  Result<CpuUsage> measure(const IntervalCallback& on_interval) {
    const double unix_seconds = count_seconds(std::chrono::system_clock::now().time_since_epoch());
    start_unix_seconds_ = std::max(options_.start_unix_seconds,
                                   unix_seconds + count_seconds(kStartDelay) + options_.warmup_seconds);
    const TimePoint start_time = Clock::now() + convert_seconds(start_unix_seconds_ - unix_seconds);
    const TimePoint end_time = start_time + convert_seconds(options_.seconds);
    for (WorkerState& worker : shared_.workers) worker.start_time = worker.last_completion_time = start_time;
    workers_.request_phase(Phase::kRun);
    TWINBLOCK_RETURN_IF_ERROR(wait_for_phase(start_time));

    CpuMeter meter(workers_.get_pids(), config_.local_directory);
    if (!options_.ready_file.empty()) {
      TWINBLOCK_RETURN_IF_ERROR(
          write_file(options_.ready_file, fmt::format("{:.6f}\n", start_unix_seconds_)));
    }
    size_t reported_count = 0;
    for (TimePoint time = start_time; time < end_time;) {
      time = std::min(time + kCpuSampleInterval, end_time);
      TWINBLOCK_RETURN_IF_ERROR(wait_for_phase(time));
      meter.take_sample();
      const size_t complete_count = time == end_time
                                        ? shared_.interval_count
                                        : (time - start_time) / convert_seconds(options_.interval_seconds);
      while (on_interval && reported_count < complete_count)
        on_interval(summarize_interval(plan_, shared_, reported_count++));
    }
    return meter.get_usage();
  }

  const ClusterConfig& config_;
  const WorkloadPlan& plan_;
  const Options& options_;
  SharedState shared_;
  WorkerPool workers_{shared_};
  double start_unix_seconds_ = 0;
};

size_t choose_worker_count(const Options& options, size_t connections_per_node) {
  const auto usable_file_count =
      static_cast<size_t>(static_cast<double>(raise_open_file_limit()) * kUsableFileFraction);
  const size_t nodes_per_worker = std::max<size_t>(1, usable_file_count / connections_per_node);
  return std::max<size_t>(options.client_count,
                          (options.node_count + nodes_per_worker - 1) / nodes_per_worker);
}

// Only the ready file of an earlier run, which holds a time, may be replaced.
Status check_ready_file(const std::string& path) {
  if (!is_existing_path(path)) return {};
  std::error_code error;
  if (std::filesystem::file_size(path, error) <= 32) {
    const Result<std::string> content = read_small_file(path);
    if (content.is_ok() && content->find_first_not_of("0123456789.\n") == std::string::npos) return {};
  }
  return make_error(ErrorCode::kAlreadyExists, "--ready-file {} exists and holds other data",
                    quote_text(path));
}

}  // namespace

Result<Report> run_benchmark(const ClusterConfig& config, const WorkloadPlan& plan,
                             const IntervalCallback& on_interval) {
  TWINBLOCK_RETURN_IF_ERROR(check_ready_file(plan.options.ready_file));
  defer_interruption();
  const Result<size_t> connections_per_node = create_volumes(config, plan);
  Result<Report> report =
      connections_per_node.is_ok()
          ? Coordinator(config, plan, choose_worker_count(plan.options, *connections_per_node))
                .run(on_interval)
          : Result<Report>(connections_per_node.get_status());
  if (const Status status = delete_volumes(config, plan); !status.is_ok()) {
    spdlog::warn("volumes named {}-* may remain: {}", plan.name_prefix, status);
  }
  return report;
}

}  // namespace twinblock::bench
