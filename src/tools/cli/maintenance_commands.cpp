#include "tools/cli/maintenance.h"

namespace twinblock {
namespace {

// Each action returns the message to print.
using MaintenanceAction = Result<std::string> (*)(AdminSession&, const MaintenanceOptions&);

Result<std::string> run_stop(AdminSession& session, const MaintenanceOptions& options) {
  const Result<bool> is_stopped = stop_target(session, options);
  if (!is_stopped.is_ok()) return is_stopped.get_status();
  if (*is_stopped) return options.target_name + " has stopped";
  return options.target_name + " serves no IO now; run `systemctl stop twinblock-target` on its server";
}

Result<std::string> run_restart(AdminSession& session, const MaintenanceOptions& options) {
  TWINBLOCK_RETURN_IF_ERROR(restart_target(session, options));
  return options.target_name + " has restarted";
}

Result<std::string> run_drain(AdminSession& session, const MaintenanceOptions& options) {
  TWINBLOCK_RETURN_IF_ERROR(drain_replicas(session, options));
  return describe_subject(options) + (options.skips_wait ? " is draining" : " is drained");
}

Result<std::string> run_resume(AdminSession& session, const MaintenanceOptions& options) {
  TWINBLOCK_RETURN_IF_ERROR(change_target(session, options, pb::TARGET_ACTION_RESUME));
  return describe_subject(options) + " takes replicas again";
}

// The manager forgets only a stopped target, because a running one would register again.
Status stop_drained_target(AdminSession& session, const MaintenanceOptions& options) {
  const Result<pb::TargetStatus> target = fetch_target_status(session, options.target_name);
  if (!target.is_ok() || target->state() != "drained") return target.get_status();
  const Result<bool> is_stopped = stop_target(session, options);
  if (!is_stopped.is_ok() || !*is_stopped) return is_stopped.get_status();
  return wait_for_status(session, "stopping", kAdminTimeout, [&](const pb::ClusterStatus& status) {
    const pb::TargetStatus* current = find_target_status(status, options.target_name);
    return current == nullptr || current->addresses().empty() ? ""
                                                              : options.target_name + " is still connected";
  });
}

Result<std::string> run_remove(AdminSession& session, const MaintenanceOptions& options) {
  TWINBLOCK_RETURN_IF_ERROR(stop_drained_target(session, options));
  TWINBLOCK_RETURN_IF_ERROR(change_target(session, options, pb::TARGET_ACTION_REMOVE));
  const std::optional<LocalProcess> local =
      find_local_process(session.get_config().local_directory, options.target_name);
  if (!local) return options.target_name + " is removed; disable its service and revoke its credential";
  std::error_code error;
  std::filesystem::rename(local->directory / kProcessConfigFileName,
                          local->directory / kRemovedConfigFileName, error);
  if (error) return make_system_error(error.value(), "cannot rename the configuration of " + local->id);
  return fmt::format("{} is removed; its files remain in {}", local->id, local->directory.string());
}

Result<std::string> run_rebalance(AdminSession& session, const MaintenanceOptions& options) {
  pb::AdminRequest request;
  request.mutable_rebalance();
  TWINBLOCK_RETURN_IF_ERROR(session.send_request(request).get_status());
  if (options.skips_wait) return "rebalancing has started";
  TWINBLOCK_RETURN_IF_ERROR(
      wait_for_status(session, "rebalancing", options.timeout, [](const pb::ClusterStatus& status) {
        if (status.pending_move_count() == 0 && status.rebuild().group_count() == 0) return std::string();
        return fmt::format("{} moves are pending", status.pending_move_count());
      }));
  return "the replicas are balanced";
}

Result<std::string> run_rolling_restart(AdminSession& session, const MaintenanceOptions& options) {
  TWINBLOCK_RETURN_IF_ERROR(restart_cluster(session, options));
  return "every process has restarted";
}

CLI::App& add_maintenance_command(CommandLine& command_line,
                                  const std::shared_ptr<MaintenanceOptions>& options, const std::string& path,
                                  const std::string& description, MaintenanceAction action) {
  CLI::App& command = add_admin_command(
      command_line, path, description, [options, action](AdminSession& session, const GlobalOptions& global) {
        const Result<std::string> message = action(session, *options);
        if (message.is_ok()) print_message(global, *message);
        return message.get_status();
      });
  if (!path.starts_with("cluster ")) add_target_argument(command, *options);
  if (path.starts_with("drive ")) add_drive_argument(command, *options);
  return command;
}

const CommandRegistration kRegistration([](CommandLine& command_line) {
  command_line.get_group("target").description("Run, stop, drain and remove targets");
  auto options = std::make_shared<MaintenanceOptions>();
  const auto add_command = std::bind_front(add_maintenance_command, std::ref(command_line), options);

  add_exec_option(
      add_command("target stop", "Move IO off a target and stop it, without starting a rebuild", run_stop),
      *options, "stop");
  CLI::App& restart = add_command(
      "target restart", "Move IO off a target, restart it and wait until it has caught up", run_restart);
  add_exec_option(restart, *options, "restart");
  add_wait_options(restart, *options);
  for (const std::string subject : {"target", "drive"}) {
    add_wait_options(add_command(subject + " drain", "Move all replicas off a " + subject, run_drain),
                     *options);
    add_command(subject + " resume", "Put a drained " + subject + " back into service", run_resume);
  }
  add_exec_option(
      add_command("target remove", "Stop and forget a target that is drained, or has failed and been rebuilt",
                  run_remove),
      *options, "stop");

  add_wait_options(
      add_command("cluster rebalance", "Spread the replicas evenly over the drives", run_rebalance),
      *options);
  CLI::App& rolling_restart =
      add_command("cluster restart", "Restart every manager and target, one at a time", run_rolling_restart);
  add_exec_option(rolling_restart, *options, "restart");
  add_timeout_option(rolling_restart, options->timeout);
});

}  // namespace
}  // namespace twinblock
