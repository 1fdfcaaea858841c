#include <unistd.h>

#include <boost/algorithm/string/case_conv.hpp>

#include "base/size.h"
#include "server/admin/admin_json.h"
#include "tools/cli/admin_session.h"
#include "tools/cli/output.h"

namespace twinblock {
namespace {

constexpr Duration kRefreshInterval = 1s;

struct TopOptions {
  std::string kind = "volume";
  uint32_t row_count = 20;
  bool is_once = false;
};

void print_rows(const std::string& kind, const pb::AdminReply& reply) {
  std::vector<std::vector<std::string>> rows = {
      {boost::to_upper_copy(kind), "READS/S", "WRITES/S", "BYTES/S", "P99 US", "ERRORS"}};
  for (const pb::Load& row : reply.rows()) {
    rows.push_back({row.name(), std::to_string(row.read_iops()), std::to_string(row.write_iops()),
                    format_size(row.bytes_per_second()), std::to_string(row.p99_us()),
                    std::to_string(row.errors())});
  }
  print_table(rows);
}

Status run_top(AdminSession& session, const GlobalOptions& global, const TopOptions& options) {
  pb::AdminRequest request;
  request.mutable_list_busiest()->set_by(options.kind);
  request.mutable_list_busiest()->set_limit(options.row_count);
  for (;; session.sleep_for(kRefreshInterval)) {
    const Result<pb::AdminReply> reply = session.send_request(request);
    if (!reply.is_ok()) return reply.get_status();
    if (!global.is_json && !options.is_once)
      std::fputs(isatty(STDOUT_FILENO) != 0 ? "\033[H\033[J" : "\n", stdout);
    global.is_json ? print_json(convert_reply_to_json(request, *reply)) : print_rows(options.kind, *reply);
    // The reader of a pipe may have exited.
    if (options.is_once || !flush_standard_output()) return {};
  }
}

const CommandRegistration kRegistration([](CommandLine& command_line) {
  auto options = std::make_shared<TopOptions>();
  CLI::App& command = add_admin_command(command_line, "top", "Show the busiest volumes, nodes or targets",
                                        [options](AdminSession& session, const GlobalOptions& global) {
                                          return run_top(session, global, *options);
                                        });
  command.add_option("--by", options->kind, "What to rank")
      ->check(CLI::IsMember({"volume", "node", "target"}))
      ->capture_default_str();
  command.add_option("--limit", options->row_count, "Number of rows")
      ->check(CLI::Range(1, 100000))
      ->capture_default_str();
  command.add_flag("--once", options->is_once, "Print one table instead of one every second");
});

}  // namespace
}  // namespace twinblock
