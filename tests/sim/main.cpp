#include <fmt/format.h>
#include <sched.h>

#include <CLI/CLI.hpp>

#include "sim/coverage_check.h"
#include "sim/fault_injector.h"
#include "sim/rule_check.h"
#include "sim/seed_execution.h"
#include "sim/seed_runner.h"

namespace twinblock::sim {
namespace {

size_t count_usable_cores() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof(cores), &cores) == 0 ? CPU_COUNT(&cores) : 1;
}

void print_counters(const Counters& counters) {
  for (const auto& [name, count] : counters) fmt::print("{:>14} {}\n", count, name);
}

int replay_seed(uint64_t seed, const RunOptions& options, bool prints_coverage) {
  const RunResult result = run_seed(seed, options);
  if (prints_coverage) print_counters(result.counters);
  if (!result.violation) {
    fmt::print("seed {} passed; execution hash {:016x}\n", seed, result.execution_hash);
    return 0;
  }
  fmt::print("seed {} failed {}: {}\n", seed, result.violation->check, result.violation->description);
  return 1;
}

int print_report(const RunnerReport& report, const RunOptions& options, bool prints_coverage) {
  if (prints_coverage) print_counters(report.counters);
  std::map<std::string, std::vector<uint64_t>> seeds_by_check;
  for (const auto& [seed, check] : report.failures) seeds_by_check[check].push_back(seed);
  for (const auto& [check, seeds] : seeds_by_check) {
    fmt::print("{}: {} seeds, first {}\n", check, seeds.size(),
               fmt::join(std::span(seeds).first(std::min<size_t>(seeds.size(), 8)), " "));
  }
  fmt::print("{} seeds in {:.1f} s, {} failed\n", report.seed_count, report.elapsed_seconds,
             report.failures.size());
  if (report.failures.empty()) return 0;
  fmt::print("failing seed: {0}; to replay it, run scripts/simulate --seed {0} --trace debug{1}\n",
             report.failures.begin()->first, format_flags(options));
  return 1;
}

int run_main(int argument_count, char** arguments) {
  RunnerOptions runner{.job_count = count_usable_cores()};
  RunOptions run;
  std::optional<uint64_t> seed;
  std::optional<uint64_t> seeds_per_job;
  std::string trace_level = "off";
  bool prints_coverage = false;
  std::string checked_rules;
  std::vector<std::string> fault_names = FaultInjector::list_fault_names();
  fault_names.emplace_back("none");

  CLI::App app(
      "Runs Twinblock clusters on a simulated network, drives and clocks, and checks the guarantees");
  CLI::Option* seed_option = app.add_option("--seed", seed, "Replay one seed in this process");
  app.add_option("--trace", trace_level,
                 "info: faults and epochs; debug: also requests; trace: also all messages")
      ->check(CLI::IsMember({"info", "debug", "trace"}))
      ->needs(seed_option);
  app.add_option("--first-seed", runner.first_seed, "First of the consecutive seeds")->capture_default_str();
  app.add_option("--seeds", runner.seed_count, "Number of seeds");
  app.add_option("--seeds-per-job", seeds_per_job, "Number of seeds, for each job");
  app.add_option("--seconds", runner.duration_seconds,
                 "Start no seed after this time (default: 60, without a count)")
      ->check(CLI::PositiveNumber);
  app.add_option("--jobs", runner.job_count, "Number of processes")
      ->check(CLI::Range(1, 1024))
      ->capture_default_str();
  app.add_option("--max-failures", runner.max_failure_count, "Stop after this many failing seeds")
      ->check(CLI::Range(1, 60000));
  app.add_option("--faults", run.allowed_faults, "Inject only these faults")
      ->delimiter(',')
      ->check(CLI::IsMember(fault_names));
  app.add_flag("--destroy-data", run.destroys_data, "Let every run destroy data on any target");
  app.add_flag("--queues", run.uses_queues, "Spread the requests of each library client over several queues");
  std::vector<std::string> disabled_rule_names;
  app.add_option("--disable-rule", disabled_rule_names, "Disable protocol rules; seeds should then fail")
      ->delimiter(',')
      ->check(CLI::IsMember(list_rule_names()));
  app.add_option("--check-rules", checked_rules,
                 "Disable each rule, or each of --disable-rule, in turn; fail unless some seed then fails")
      ->check(CLI::IsMember({"core", "all"}));
  app.add_flag("--coverage", prints_coverage, "Print how often each coverage mark, fault and check ran");
  std::string source_directory;
  app.add_option("--require-coverage", source_directory,
                 "Then search for seeds that reach the remaining coverage marks in this source directory")
      ->check(CLI::ExistingDirectory)
      ->excludes(seed_option);
  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 2;
  }

  for (const std::string& name : disabled_rule_names) {
    run.disabled_rules.insert(
        static_cast<ProtocolRule>(std::ranges::find(list_rule_names(), name) - list_rule_names().begin()));
  }
  run.trace_level = spdlog::level::from_str(trace_level);
  if (seed) return replay_seed(*seed, run, prints_coverage);
  if (!checked_rules.empty()) return check_rules(runner, checked_rules == "all", run.disabled_rules) ? 0 : 1;
  if (seeds_per_job) runner.seed_count = *seeds_per_job * runner.job_count;
  if (runner.seed_count == UINT64_MAX && runner.duration_seconds == 0) runner.duration_seconds = 60;
  const RunnerReport report = run_seeds(runner, run);
  const int exit_status = print_report(report, run, prints_coverage);
  if (exit_status != 0 || source_directory.empty()) return exit_status;
  runner.first_seed += report.seed_count;
  return check_coverage(source_directory, report.counters, runner) ? 0 : 1;
}

}  // namespace
}  // namespace twinblock::sim

int main(int argument_count, char** arguments) { return twinblock::sim::run_main(argument_count, arguments); }
