#include <fmt/format.h>

#include <map>

#include "base/size.h"
#include "protocol/status_outage.h"
#include "protocol/status_states.h"
#include "server/admin/admin_json.h"
#include "tools/cli/maintenance.h"
#include "tools/cli/output.h"

namespace twinblock {
namespace {

struct RebalanceOptions {
  MaintenanceOptions maintenance;
  bool is_dry_run = false;
  bool is_cancellation = false;
};

// The UUID of each drive that takes replicas, with the name of its target.
Result<std::map<std::string, std::string>> fetch_usable_drives(AdminSession& session) {
  const Result<pb::ClusterStatus> status = session.fetch_status();
  if (!status.is_ok()) return status.get_status();
  std::map<std::string, std::string> drives;
  for (const pb::TargetStatus& target : status->targets()) {
    for (const pb::DriveStatus& drive : target.drives()) {
      if (parse_target_state(target.state()) == TargetState::kUp &&
          parse_drive_state(drive.state()) == DriveState::kUp)
        drives[drive.uuid()] = target.id();
    }
  }
  return drives;
}

Result<std::string> run_rebalance(AdminSession& session, const MaintenanceOptions& options) {
  const auto initial_drives = fetch_usable_drives(session);
  if (!initial_drives.is_ok()) return initial_drives.get_status();
  pb::AdminRequest request;
  request.mutable_rebalance();
  const StepTimer timer(session, options);
  // A metadata recovery ends a rebalance too, so only a request that starts no move shows the balance.
  for (bool has_waited = true; std::exchange(has_waited, false);) {
    const Result<pb::AdminReply> reply = session.send_request(request);
    if (!reply.is_ok()) return reply.get_status();
    if (const std::string& obstacle = reply->rebalance_plan().obstacle(); !obstacle.empty())
      return Status(ErrorCode::kUnavailable, obstacle);
    if (options.skips_wait) return "rebalancing has started";
    bool is_cancelled = false;
    TWINBLOCK_RETURN_IF_ERROR(wait_for_status(
        session, "rebalancing", timer.get_remaining_time(), [&](const pb::ClusterStatus& status) {
          is_cancelled = status.is_rebalance_cancelled();
          if (is_cancelled) return std::string();
          if (status.pending_move_count() == 0 && status.rebuild().group_count() == 0 && !has_outage(status))
            return std::string();
          has_waited = true;
          return status.pending_move_count() == 0
                     ? "the rebalance waits: " + describe_health(status)
                     : fmt::format("{} moves are pending", status.pending_move_count());
        }));
    if (is_cancelled) return Status(ErrorCode::kUnavailable, "the rebalance was cancelled");
  }
  const auto final_drives = fetch_usable_drives(session);
  if (!final_drives.is_ok()) return final_drives.get_status();
  for (const auto& [uuid, target_name] : *initial_drives) {
    if (final_drives->contains(uuid)) continue;
    return make_error(ErrorCode::kUnavailable,
                      "the rebalance has ended without drive {} of {}; repeat it when that drive is up", uuid,
                      target_name);
  }
  return "the replicas are balanced";
}

Result<std::string> cancel_rebalance(AdminSession& session) {
  pb::AdminRequest request;
  request.mutable_cancel_rebalance();
  const Result<pb::AdminReply> reply = session.send_request(request);
  if (!reply.is_ok()) return reply.get_status();
  return reply->message();
}

void print_plan(const pb::RebalancePlan& plan) {
  std::vector<std::vector<std::string>> rows = {{"GROUP", "FROM", "TO", "USED"}};
  uint64_t used_bytes = 0;
  for (const pb::PlannedMove& move : plan.moves()) {
    rows.push_back({std::to_string(move.group_id()), move.source_target(), move.destination_target(),
                    format_size(move.used_bytes())});
    used_bytes += move.used_bytes();
  }
  if (!plan.moves().empty()) print_table(rows);
  std::string summary =
      fmt::format("a rebalance would move {} replicas with {}", plan.moves_size(), format_size(used_bytes));
  if (plan.unlisted_move_count() != 0)
    summary += fmt::format(", and then about {} more", plan.unlisted_move_count());
  if (!plan.obstacle().empty()) summary += "; " + plan.obstacle();
  print_table({{summary}});
}

Status show_plan(AdminSession& session, const GlobalOptions& global) {
  pb::AdminRequest request;
  request.mutable_plan_rebalance();
  const Result<pb::AdminReply> reply = session.send_request(request);
  if (!reply.is_ok()) return reply.get_status();
  global.is_json ? print_json(convert_reply_to_json(request, *reply)) : print_plan(reply->rebalance_plan());
  return {};
}

const CommandRegistration kRegistration([](CommandLine& command_line) {
  auto options = std::make_shared<RebalanceOptions>();
  CLI::App& command =
      add_admin_command(command_line, "cluster rebalance", "Spread the replicas evenly over the drives",
                        [options](AdminSession& session, const GlobalOptions& global) -> Status {
                          if (options->is_dry_run) return show_plan(session, global);
                          const Result<std::string> message =
                              options->is_cancellation ? cancel_rebalance(session)
                                                       : run_rebalance(session, options->maintenance);
                          if (message.is_ok()) print_message(global, *message);
                          return message.get_status();
                        });
  add_wait_options(command, options->maintenance);
  CLI::Option* dry_run = command.add_flag("--dry-run", options->is_dry_run, "List the moves, and start none");
  command.add_flag("--cancel", options->is_cancellation, "Start no further move of the running rebalance")
      ->excludes(dry_run);
});

}  // namespace
}  // namespace twinblock
