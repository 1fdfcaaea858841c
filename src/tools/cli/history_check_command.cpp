// twinblock history check
#include "tools/cli/command.h"
#include "tools/cli/output.h"
#include "tools/history/checker.h"
#include "tools/history/history_file.h"

namespace twinblock {
namespace {

using namespace history;

constexpr double kMaxClockOffsetMs = 3.6e6;

struct CheckCommandOptions {
  std::vector<std::string> paths;
  std::vector<std::pair<std::string, double>> clock_offsets_ms;
  double clock_tolerance_ms = 0;
  CheckOptions check;
};

void print_report(const CheckReport& report, bool is_json) {
  nlohmann::ordered_json summary = {{"verdict", get_verdict_name(report.verdict)},
                                    {"operations", report.operation_count},
                                    {"blocks", report.block_count},
                                    {"fenced_attachments", report.fenced_attachment_count},
                                    {"violating_blocks", report.violating_block_count},
                                    {"undecided_blocks", report.undecided_block_count},
                                    {"findings", nlohmann::ordered_json::array()}};
  for (const Finding& finding : report.findings) {
    summary["findings"].push_back(format_finding(finding));
    if (!is_json) print_line(format_finding(finding));
  }
  if (is_json) {
    print_json(summary);
    return;
  }
  print_line(fmt::format("{}: {} operations on {} blocks, {} fenced or detached attachments",
                         get_verdict_name(report.verdict), report.operation_count, report.block_count,
                         report.fenced_attachment_count));
}

Status run_check(const GlobalOptions& global, CheckCommandOptions options) {
  std::map<std::string, int64_t> clock_offsets_ns;
  for (const auto& [path, offset_ms] : options.clock_offsets_ms) {
    if (!(std::abs(offset_ms) <= kMaxClockOffsetMs) ||
        !clock_offsets_ns.emplace(path, offset_ms * 1e6).second)
      throw CLI::ValidationError("--clock-offset-ms", "expected one offset per file, of at most an hour");
  }
  const Result<History> history = read_history_files(options.paths, clock_offsets_ns);
  if (!history.is_ok()) return history.get_status();
  if (history->operations.empty())
    return make_error(ErrorCode::kInvalidArgument, "the history has no operations");
  options.check.clock_tolerance_ns = static_cast<int64_t>(options.clock_tolerance_ms * 1e6);
  const CheckReport report = check_history(*history, options.check);
  print_report(report, global.is_json);
  if (report.verdict == Verdict::kOk) return {};
  return make_error(ErrorCode::kDataLoss, "{} blocks violate the guarantees, and {} are undecided",
                    report.violating_block_count, report.undecided_block_count);
}

const CommandRegistration kRegistration([](CommandLine& command_line) {
  command_line.get_group("history").description("Record and check IO histories");
  auto options = std::make_shared<CheckCommandOptions>();
  CLI::App& command = command_line.add_command(
      "history check", "Check recorded histories for linearizability and fencing",
      [options](const GlobalOptions& global) { return run_check(global, *options); });
  command.add_option("file", options->paths, "All history files of the volumes")->required();
  command
      .add_option("--clock-tolerance-ms", options->clock_tolerance_ms,
                  "Largest remaining offset between the clocks of two hosts")
      ->check(CLI::Range(0.0, kMaxClockOffsetMs));
  command
      .add_option("--clock-offset-ms", options->clock_offsets_ms,
                  "A history file, and the measured time by which its host's clock was ahead")
      ->type_name("FILE MS")
      ->allow_extra_args(false);
  command
      .add_option("--backtrack-limit", options->check.backtrack_limit,
                  "Search effort after which a block is undecided")
      ->capture_default_str();
});

}  // namespace
}  // namespace twinblock
