#include <random>

#include "protocol/volume_layout.h"
#include "tools/bench/benchmark.h"
#include "tools/cli/command.h"
#include "tools/cli/output.h"

namespace twinblock {
namespace {

Status run_bench(const GlobalOptions& global, const bench::Options& options) {
  std::random_device entropy;
  const auto plan = bench::create_workload_plan(options, std::uniform_int_distribution<uint64_t>()(entropy));
  if (!plan.is_ok()) throw CLI::ValidationError(std::string(plan.get_status().get_message()));
  const auto config = load_cluster_config(global.cluster_path);
  if (!config.is_ok()) return config.get_status();

  const bench::IntervalCallback print_interval = [](const bench::Report& interval) {
    print_line(bench::format_interval(interval));
    flush_standard_output();
  };
  const auto result = bench::run_benchmark(*config, *plan, global.is_json ? nullptr : print_interval);
  if (!result.is_ok()) return result.get_status();
  const bench::Report& report = *result;
  if (global.is_json) {
    print_json(report);
  } else {
    print_line("\n" + bench::format_report(report));
  }
  if (report["errors"] != 0) {
    return make_error(ErrorCode::kIoError, "{} operations failed; the first: {}",
                      report["errors"].get<uint64_t>(), report["first_error"].get<std::string>());
  }
  if (report["differing_blocks"] != 0) {
    return make_error(ErrorCode::kDataLoss, "the copies differ in {} blocks",
                      report["differing_blocks"].get<uint64_t>());
  }
  if (report["copies_identical"] == false)
    return {ErrorCode::kUnavailable, "a copy was missing or incomplete during the comparison"};
  return {};
}

// CLI::Range accepts "nan".
template <typename Number>
CLI::Option* add_number(CLI::App& command, const std::string& name, Number& value, double minimum,
                        double maximum, const std::string& description) {
  const auto check_range = [minimum, maximum](const std::string& text) {
    const double number = std::strtod(text.c_str(), nullptr);
    return number >= minimum && number <= maximum
               ? ""
               : fmt::format("{} is not in the range {} to {}", text, minimum, maximum);
  };
  CLI::Option* const option = command.add_option(name, value, description)->check(check_range);
  return value > 0 ? option->capture_default_str() : option;
}

void add_load_options(CLI::App& command, bench::Options& options) {
  add_number(command, "--clients", options.client_count, 1, 1024,
             "Client threads, each in a process of its own");
  add_number(command, "--nodes", options.node_count, 1, 100'000,
             "Client nodes with their own connections (default: --clients)");
  add_number(command, "--queue-depth", options.queue_depth, 1, 1024,
             "IOs in flight per node, without --rate");
  add_number(command, "--rate", options.rate, 0, 1e9,
             "Open loop: Poisson arrivals per second, over all nodes");
  add_number(command, "--read-percent", options.read_percent, 0, 100, "Percentage of reads");
  add_size_option(command, "--block-size", options.block_size_bytes, "Size of each IO");
  static const std::map<std::string, bench::Distribution> kDistributions = {
      {"zipf", bench::Distribution::kZipf},
      {"skewed", bench::Distribution::kZipf},
      {"uniform", bench::Distribution::kUniform},
      {"sequential", bench::Distribution::kSequential},
      {"single-block", bench::Distribution::kSingleBlock}};
  const auto set_distribution = [&options](const std::string& name) {
    options.distribution = kDistributions.at(name);
  };
  command
      .add_option_function<std::string>("--distribution", set_distribution, "Choice of volumes and blocks")
      ->check(CLI::IsMember(kDistributions))
      ->default_str("zipf");
}

void add_volume_options(CLI::App& command, bench::Options& options) {
  add_number(command, "--volumes", options.volume_count, 1, 1e6,
             "Volumes (default: 4 per node, or 1 above 16 nodes)");
  add_size_option(command, "--volume-size", options.volume_size_bytes,
                  "Size of each volume (default: 1 GiB in total)");
  add_size_option(command, "--data-size", options.data_size_bytes,
                  "Total data, spread sparsely over the volumes (default: all their blocks)");
  add_number(command, "--copies", options.copy_count, 2, 3, "Copies of each volume");
  add_number(command, "--stripe-width", options.stripe_width, 1, kMaxStripeWidth,
             "Stripe width of each volume");
  command.add_flag("--affinity", options.uses_affinity, "Give the volumes of each node one affinity");
  const auto set_mode = [&options](const std::string& mode) {
    if (mode == "shared") options.shared_percent = 100;
  };
  add_number(command, "--shared-percent", options.shared_percent, 0, 100,
             "Percentage of shared volumes in exclusive mode");
  command.add_option_function<std::string>("--mode", set_mode, "Attachment mode")
      ->check(CLI::IsMember({"exclusive", "shared"}))
      ->default_str("exclusive");
  add_number(command, "--sharers", options.sharer_count, 1, 256, "Nodes per shared volume, at most --nodes");
  command.add_flag_callback(
      "--no-prefill", [&options] { options.should_prefill = false; }, "Measure first writes");
  command.add_flag("--discard", options.should_discard, "Time a discard of each whole volume at the end");
}

void add_timing_options(CLI::App& command, bench::Options& options) {
  add_number(command, "--seconds", options.seconds, 0.01, 1e6, "Duration of the measurement");
  add_number(command, "--warmup", options.warmup_seconds, 0, 1e6,
             "Seconds of load before the measurement (default: 4, at most --seconds)");
  add_number(command, "--interval", options.interval_seconds, 0.01, 1e6,
             "Seconds per point of the time series");
  add_number(command, "--start-at", options.start_unix_seconds, 0, 8e9,
             "Unix time of the measurement's start, to align machines");
  command.add_option("--ready-file", options.ready_file, "File to create when the measurement starts");
}

const CommandRegistration kRegistration([](CommandLine& command_line) {
  auto options = std::make_shared<bench::Options>();
  CLI::App& command = command_line.add_command(
      "bench", "Measure verified IO on temporary volumes",
      [options](const GlobalOptions& global) { return run_bench(global, *options); });
  add_load_options(command, *options);
  add_volume_options(command, *options);
  add_timing_options(command, *options);
});

}  // namespace
}  // namespace twinblock
