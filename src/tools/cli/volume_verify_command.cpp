#include "client/mirror/mirror_client.h"
#include "client/verification/volume_verifier.h"
#include "tools/cli/admin_session.h"
#include "tools/cli/output.h"

namespace twinblock {
namespace {

// The lost ranges are streamed, because a large volume can have tens of millions.
void print_json_report(const VerificationReport& report, const nlohmann::ordered_json& differences) {
  print_text(fmt::format(
      R"({{"identical":{},"compared_block_count":{},"differing_block_count":{},"lost_block_count":{},)"
      R"("incomplete_group_count":{},"lost_ranges":[)",
      report.are_copies_identical(), report.compared_block_count, report.differing_block_count,
      report.lost_block_count, report.incomplete_group_count));
  std::string_view separator;
  report.lost_blocks.visit_ranges([&](uint64_t offset_bytes, uint64_t size_bytes) {
    print_text(fmt::format(R"({}{{"offset_bytes":{},"size_bytes":{}}})", std::exchange(separator, ","),
                           offset_bytes, size_bytes));
  });
  print_line(fmt::format(R"(],"differences":{}}})",
                         differences.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace)));
  flush_standard_output();
}

void print_lost_table(const LostBlockSet& lost_blocks) {
  const auto print_row = [](const auto& offset, const auto& size) {
    print_line(fmt::format("{:<15}  {}", offset, size));
  };
  print_row("LOST OFFSET", "BYTES");
  lost_blocks.visit_ranges(print_row);
}

void print_report(const VerificationReport& report, const GlobalOptions& global) {
  nlohmann::ordered_json differences = nlohmann::ordered_json::array();
  std::vector<std::vector<std::string>> rows = {{"OFFSET", "BLOCKS", "COPIES"}};
  for (const auto& [offset_bytes, block_count, description] : report.differences) {
    differences.push_back(
        {{"offset_bytes", offset_bytes}, {"block_count", block_count}, {"description", description}});
    rows.push_back({std::to_string(offset_bytes), std::to_string(block_count), description});
  }
  if (global.is_json) return print_json_report(report, differences);
  if (!differences.empty()) print_table(rows);
  if (report.lost_block_count > 0) print_lost_table(report.lost_blocks);
  print_message(global, fmt::format("{} blocks compared, {} differ, {} lost", report.compared_block_count,
                                    report.differing_block_count, report.lost_block_count));
}

Result<VerificationReport> read_copies(const std::string& name, AdminSession& session) {
  pb::AdminRequest request;
  request.mutable_show_volume()->set_name(name);
  const Result<pb::AdminReply> layout = session.send_request(request);
  if (!layout.is_ok()) return layout.get_status();
  UringEnvironment& environment = session.get_environment();
  const auto mirror_client = create_mirror_client(environment, session.get_networks().data);
  ProgressBar progress("verifying");
  return run_task(environment,
                  verify_volume(environment, session.get_networks().data, *layout,
                                [&](double fraction) { progress.update_progress(fraction, name); }));
}

Status verify_copies(const std::string& name, AdminSession& session, const GlobalOptions& global) {
  const Result<VerificationReport> report = read_copies(name, session);
  if (!report.is_ok()) return report.get_status();
  print_report(*report, global);
  if (report->are_copies_identical()) return {};
  if (report->differing_block_count == 0) {
    return make_error(ErrorCode::kUnavailable,
                      "volume {} is not fully verified: a copy is missing or incomplete in {} groups; repeat "
                      "the command after `twinblock cluster wait`",
                      name, report->incomplete_group_count);
  }
  return make_error(ErrorCode::kDataLoss, "the copies of volume {} differ in {} blocks", name,
                    report->differing_block_count);
}

const CommandRegistration kRegistration([](CommandLine& command_line) {
  auto name = std::make_shared<std::string>();
  add_admin_command(command_line, "volume verify", "Read and compare every copy, without repairing",
                    [name](AdminSession& session, const GlobalOptions& global) {
                      return verify_copies(*name, session, global);
                    })
      .add_option("NAME", *name, "Volume name")
      ->required()
      ->check(make_name_validator("volume"));
});

}  // namespace
}  // namespace twinblock
