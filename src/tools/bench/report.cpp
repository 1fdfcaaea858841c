#include "tools/bench/report.h"

#include "base/size.h"

namespace twinblock::bench {
namespace {

// With fewer, the p99 of a volume is its maximum.
constexpr uint64_t kMinVolumeSampleCount = 100;

double round_hundredths(double value) { return std::round(value * 100) / 100; }
double count_microseconds(Duration duration) {
  return std::round(static_cast<double>(duration.count()) / 100) / 10;
}

Report summarize_latencies(const LatencyHistogram& latencies, double seconds) {
  return {{"iops", std::llround(static_cast<double>(latencies.get_count()) / seconds)},
          {"p50_us", count_microseconds(latencies.get_quantile(0.5))},
          {"p99_us", count_microseconds(latencies.get_quantile(0.99))},
          {"p999_us", count_microseconds(latencies.get_quantile(0.999))},
          {"max_us", count_microseconds(latencies.get_maximum())}};
}

Report summarize_worst_volume(const WorkloadPlan& plan, const SharedState& shared, double seconds) {
  const auto get_rank = [](const VolumeMeasurements& volume) {
    return std::pair(volume.latencies.get_count() >= kMinVolumeSampleCount,
                     volume.latencies.get_quantile(0.99));
  };
  const auto worst = std::ranges::max_element(shared.volumes, {}, get_rank);
  const PlannedVolume& planned = plan.volumes[worst - shared.volumes.begin()];
  Report report = {
      {"name", planned.name}, {"is_shared", planned.is_shared}, {"operations", worst->latencies.get_count()}};
  report.update(summarize_latencies(worst->latencies, seconds));
  return report;
}

void add_cpu_usage(Report& report, const CpuUsage& cpu) {
  const double cores = cpu.client_cores + cpu.cluster_cores;
  report["cpu_cores"] = round_hundredths(cores);
  report["iops_per_core"] = cores > 0 ? std::llround(report["iops"].get<double>() / cores) : 0;
  report["cpu_includes_targets"] = !cpu.process_cores.empty();
  report["client_cpu_cores"] = round_hundredths(cpu.client_cores);
  report["machine_cpu_cores"] = round_hundredths(cpu.machine_cores);
  report["process_cpu_cores"] = Report::object();
  for (const auto& [id, process_cores] : cpu.process_cores)
    report["process_cpu_cores"][id] = round_hundredths(process_cores);
}

double get_number(const Report& report, const char* key) { return report.at(key).get<double>(); }

}  // namespace

Report summarize_interval(const WorkloadPlan& plan, const SharedState& shared, size_t interval_index) {
  LatencyHistogram latencies;
  for (size_t index = interval_index; index < shared.intervals.size(); index += shared.interval_count) {
    latencies.merge(shared.intervals[index]);
  }
  const double start_seconds = static_cast<double>(interval_index) * plan.options.interval_seconds;
  const double end_seconds = std::min(start_seconds + plan.options.interval_seconds, plan.options.seconds);
  Report report = {{"seconds", round_hundredths(end_seconds)}};
  report.update(summarize_latencies(latencies, end_seconds - start_seconds));
  return report;
}

Report create_report(const WorkloadPlan& plan, const SharedState& shared, const CpuUsage& cpu) {
  LatencyHistogram latencies;
  for (const LatencyHistogram& interval : shared.intervals) latencies.merge(interval);
  WorkerState total{};
  double seconds = plan.options.seconds;
  std::string first_error;
  for (const WorkerState& worker : shared.workers) {
    seconds = std::max(seconds, count_seconds(worker.last_completion_time - worker.start_time));
    total.error_count += worker.error_count;
    total.wrong_block_count += worker.wrong_block_count;
    total.verified_bytes += worker.verified_bytes;
    total.discard_time = std::max(total.discard_time, worker.discard_time);
    total.read_latencies.merge(worker.read_latencies);
    total.shared_volume_latencies.merge(worker.shared_volume_latencies);
    if (first_error.empty()) first_error = worker.first_error.data();
  }

  Report report = summarize_latencies(latencies, seconds);
  report["errors"] = total.error_count;
  if (total.error_count > 0) report["first_error"] = first_error;
  add_cpu_usage(report, cpu);
  report["operations"] = latencies.get_count();
  report["seconds"] = round_hundredths(seconds);
  report["bytes_per_second"] = report["iops"].get<uint64_t>() * plan.options.block_size_bytes;
  report["longest_stall_ms"] = round_hundredths(count_seconds(latencies.get_maximum()) * 1000);
  report["verified_bytes"] = total.verified_bytes;
  report["wrong_blocks"] = total.wrong_block_count;
  if (plan.options.should_discard) report["discard_seconds"] = count_seconds(total.discard_time);
  report["clients"] = shared.workers.size();
  report["nodes"] = plan.options.node_count;
  report["volumes"] = plan.options.volume_count;
  report["volume_size_bytes"] = plan.options.volume_size_bytes;
  report["data_size_bytes"] = shared.blocks.size() * plan.options.block_size_bytes;
  report["block_size_bytes"] = plan.options.block_size_bytes;
  report["min_node_operations"] = std::ranges::min(shared.node_operation_counts);
  report["max_node_operations"] = std::ranges::max(shared.node_operation_counts);
  report["worst_volume"] = summarize_worst_volume(plan, shared, seconds);
  if (total.read_latencies.get_count() > 0)
    report["reads"] = summarize_latencies(total.read_latencies, seconds);
  if (total.shared_volume_latencies.get_count() > 0) {
    report["shared_volumes"] = summarize_latencies(total.shared_volume_latencies, seconds);
  }
  for (size_t index = 0; index < shared.interval_count; ++index) {
    report["intervals"].push_back(summarize_interval(plan, shared, index));
  }
  return report;
}

std::string format_interval(const Report& interval) {
  return fmt::format("{:7.1f} s {:10.0f} IOPS   p50 {:7.1f} us   p99 {:8.1f} us   max {:9.1f} us",
                     get_number(interval, "seconds"), get_number(interval, "iops"),
                     get_number(interval, "p50_us"), get_number(interval, "p99_us"),
                     get_number(interval, "max_us"));
}

std::string format_report(const Report& report) {
  const auto get = [&](const char* key) { return get_number(report, key); };
  const auto get_size = [&](const char* key) { return format_size(report.at(key).get<uint64_t>()); };
  std::string text = fmt::format(
      "IOPS           {:.0f} ({}/s)\n"
      "Latency        p50 {} us, p99 {} us, p99.9 {} us; p99 of the worst volume {} us\n"
      "Longest stall  {} ms\n"
      "CPU            {} cores {} the targets, {:.0f} IOPS per core\n"
      "Errors         {:.0f}\n"
      "Data           {} read back, {:.0f} wrong blocks\n"
      "Copies         {} compared, {:.0f} blocks differ",
      get("iops"), get_size("bytes_per_second"), get("p50_us"), get("p99_us"), get("p999_us"),
      get_number(report.at("worst_volume"), "p99_us"), get("longest_stall_ms"), get("cpu_cores"),
      report.at("cpu_includes_targets").get<bool>() ? "with" : "without", get("iops_per_core"), get("errors"),
      get_size("verified_bytes"), get("wrong_blocks"), get_size("compared_bytes"), get("differing_blocks"));
  if (report.contains("discard_seconds"))
    text += fmt::format("\nDiscard        {:.4f} s per volume", get("discard_seconds"));
  return text;
}

}  // namespace twinblock::bench
