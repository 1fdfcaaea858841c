#include <fmt/format.h>

#include "server/admin/admin_json.h"
#include "tools/cli/maintenance.h"
#include "tools/cli/output.h"

namespace twinblock {
namespace {

void print_target_checks(const pb::AdminReply& reply) {
  const auto format_latency = [](bool is_measured, uint64_t latency_us) {
    return is_measured ? fmt::format("{} us", latency_us) : "-";
  };
  const auto format_rate = [](bool is_measured, uint64_t bytes_per_second) {
    return is_measured ? fmt::format("{} Mbit/s", bytes_per_second / 125'000) : "-";
  };
  std::vector<std::vector<std::string>> rows = {
      {"CHECK", "SUBJECT", "LATENCY", "OF PEERS", "RATE", "OF PEERS", "RESULT"}};
  for (const pb::TargetCheck& check : reply.target_checks()) {
    rows.push_back({check.kind(), check.subject(), format_latency(check.has_latency_us(), check.latency_us()),
                    format_latency(check.has_peer_latency_us(), check.peer_latency_us()),
                    format_rate(check.has_bytes_per_second(), check.bytes_per_second()),
                    format_rate(check.has_peer_bytes_per_second(), check.peer_bytes_per_second()),
                    check.failure().empty() ? "passed" : "failed: " + check.failure()});
  }
  print_table(rows);
}

Status run_target_test(AdminSession& session, const GlobalOptions& global, const std::string& target_name) {
  pb::AdminRequest request;
  request.mutable_change_target()->set_target_name(target_name);
  request.mutable_change_target()->set_action(pb::TARGET_ACTION_TEST);
  const Result<pb::AdminReply> reply = session.send_request(request, kLongAdminTimeout);
  if (!reply.is_ok()) return reply.get_status();
  const auto result = convert_reply_to_json(request, *reply);
  global.is_json ? print_json(result) : print_target_checks(*reply);
  if (!result["is_passed"].get<bool>()) return make_error(ErrorCode::kUnavailable, "{}", reply->message());
  if (!global.is_json) print_message(global, reply->message());
  return {};
}

const CommandRegistration kRegistration([](CommandLine& command_line) {
  auto options = std::make_shared<MaintenanceOptions>();
  add_target_argument(add_admin_command(command_line, "target test",
                                        "Compare a target's drives and links with those of others",
                                        [options](AdminSession& session, const GlobalOptions& global) {
                                          return run_target_test(session, global, options->target_name);
                                        }),
                      *options);
});

}  // namespace
}  // namespace twinblock
