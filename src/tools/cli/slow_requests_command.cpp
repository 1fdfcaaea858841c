#include "base/size.h"
#include "server/admin/admin_json.h"
#include "tools/cli/admin_session.h"
#include "tools/cli/output.h"

namespace twinblock {
namespace {

struct SlowRequestOptions {
  std::string volume_name;
  uint32_t row_count = 20;
};

std::string format_milliseconds(uint64_t microseconds) {
  return fmt::format("{:.1f}", static_cast<double>(microseconds) / 1000);
}

void print_requests(const pb::AdminReply& reply) {
  std::vector<std::vector<std::string>> rows = {{"AGE S", "VOLUME", "NODE", "REQUEST", "TOTAL MS", "THROTTLE",
                                                 "NETWORK", "QUEUE", "STORE", "OTHER", "TARGET", "DRIVE",
                                                 "MESSAGE"}};
  for (const pb::SlowRequest& request : reply.slow_requests()) {
    rows.push_back({std::to_string(request.age_ms() / 1000), request.volume(), request.node(),
                    fmt::format("{} {}", request.operation(), format_size(request.size_bytes())),
                    format_milliseconds(request.latency_us()), format_milliseconds(request.throttle_us()),
                    format_milliseconds(request.network_us()), format_milliseconds(request.queue_us()),
                    format_milliseconds(request.store_us()), format_milliseconds(request.other_us()),
                    request.target(), request.drive_path(), request.message()});
  }
  print_table(rows);
}

Status list_slow_requests(AdminSession& session, const GlobalOptions& global,
                          const SlowRequestOptions& options) {
  pb::AdminRequest request;
  request.mutable_list_slow_requests()->set_volume(options.volume_name);
  request.mutable_list_slow_requests()->set_limit(options.row_count);
  const Result<pb::AdminReply> reply = session.send_request(request);
  if (!reply.is_ok()) return reply.get_status();
  global.is_json ? print_json(convert_reply_to_json(request, *reply)) : print_requests(*reply);
  return {};
}

const CommandRegistration kRegistration([](CommandLine& command_line) {
  auto options = std::make_shared<SlowRequestOptions>();
  CLI::App& command =
      add_admin_command(command_line, "slow-requests",
                        "Show the slowest recent requests, with their target, drive and time per stage",
                        [options](AdminSession& session, const GlobalOptions& global) {
                          return list_slow_requests(session, global, *options);
                        });
  command.add_option("--volume", options->volume_name, "Show only the requests to this volume")
      ->check(make_nonempty_validator());
  command.add_option("--limit", options->row_count, "Number of rows")
      ->check(CLI::Range(1, 1000))
      ->capture_default_str();
});

}  // namespace
}  // namespace twinblock
