#include <fmt/format.h>

#include "base/quoted_text.h"
#include "protocol/status_states.h"
#include "tools/cli/drive_removal.h"
#include "tools/cli/maintenance.h"

namespace twinblock {
namespace {

// Each action returns the message to print.
using MaintenanceAction = Result<std::string> (*)(AdminSession&, const MaintenanceOptions&);

struct TargetSelection {
  std::vector<std::string> names;
  pb::ClusterStatus status;
};

Result<TargetSelection> select_targets(AdminSession& session, const MaintenanceOptions& options) {
  if (options.target_names.empty() == options.rack.empty())
    throw CLI::RequiredError("Either TARGET or --rack");
  const Result<pb::ClusterStatus> status = session.fetch_status();
  if (!status.is_ok()) return status.get_status();
  for (const std::string& name : options.target_names) {
    if (find_target_status(*status, name) == nullptr)
      return make_error(ErrorCode::kNotFound, "the cluster has no target {}", quote_text(name));
  }
  std::vector<std::string> names;
  for (const pb::TargetStatus& target : status->targets()) {
    if (options.rack.empty() ? std::ranges::count(options.target_names, target.id()) > 0
                             : target.rack() == options.rack)
      names.push_back(target.id());
  }
  if (names.empty())
    return make_error(ErrorCode::kNotFound, "the cluster has no target in rack {}", quote_text(options.rack));
  return TargetSelection{names, *status};
}

// The first request changes all targets or none. An older manager changes only one target for each request.
Status change_targets(AdminSession& session, const StepTimer& timer, const std::vector<std::string>& names,
                      pb::TargetAction action) {
  for (auto name = names.begin(); name != names.end(); ++name)
    TWINBLOCK_RETURN_IF_ERROR(
        change_target(session, timer.make_step(*name), action, {name + 1, names.end()}));
  return {};
}

Result<std::string> run_stop(AdminSession& session, const MaintenanceOptions& options) {
  const auto selection = select_targets(session, options);
  if (!selection.is_ok()) return selection.get_status();
  const std::vector<std::string>& names = selection->names;
  const StepTimer timer(session, options);
  // No process stops unless all can.
  if (names.size() > 1)
    TWINBLOCK_RETURN_IF_ERROR(change_targets(session, timer, names, pb::TARGET_ACTION_PREPARE_STOP));
  std::vector<std::string> messages;
  Status failure;
  for (const std::string& name : names) {
    const Result<bool> is_stopped =
        stop_target(session, timer.make_step(name), *find_target_status(selection->status, name));
    if (is_stopped.is_ok()) {
      messages.push_back(
          name + (*is_stopped ? " has stopped"
                              : " serves no IO now; run `systemctl stop twinblock-target` on its server"));
    } else {
      failure = is_stopped.get_status();
      messages.emplace_back(failure.get_message());
    }
  }
  std::string summary = fmt::to_string(fmt::join(messages, "; "));
  if (!failure.is_ok()) return make_error(failure.get_code(), "{}", summary);
  return summary;
}

Result<std::string> run_target_drain(AdminSession& session, const MaintenanceOptions& options) {
  const auto selection = select_targets(session, options);
  if (!selection.is_ok()) return selection.get_status();
  const std::vector<std::string>& names = selection->names;
  const StepTimer timer(session, options);
  TWINBLOCK_RETURN_IF_ERROR(change_targets(session, timer, names, pb::TARGET_ACTION_DRAIN));
  for (const std::string& name : names)
    TWINBLOCK_RETURN_IF_ERROR(wait_for_drain(session, timer.make_step(name)));
  return fmt::format("{} {} {}", fmt::join(names, ", "), names.size() == 1 ? "is" : "are",
                     options.skips_wait ? "draining" : "drained");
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

// The state of the target does not say that in a planned stop, or once its drives are being erased.
bool is_running_and_drained(const pb::TargetStatus& target) {
  const std::optional<TargetState> state = parse_target_state(target.state());
  const auto is_drained = [](const pb::DriveStatus& drive) {
    return drive.has_erasure() || parse_drive_state(drive.state()) == DriveState::kDrained;
  };
  const auto is_in_use = [](const pb::DriveStatus& drive) {
    return drive.dependent_group_count() != 0 || parse_drive_state(drive.state()) == DriveState::kUp;
  };
  if (state != TargetState::kUp && state != TargetState::kStopping) return state == TargetState::kDrained;
  return std::ranges::any_of(target.drives(), is_drained) && std::ranges::none_of(target.drives(), is_in_use);
}

// The manager forgets only a stopped target, because a running one would register again.
Status erase_and_stop_target(AdminSession& session, const MaintenanceOptions& options,
                             pb::TargetStatus target, DriveRemoval& removal) {
  // M1: its vote is handed over while its drives can still store that.
  if (removal.should_erase())
    TWINBLOCK_RETURN_IF_ERROR(change_target(session, options, pb::TARGET_ACTION_PREPARE_STOP));
  TWINBLOCK_RETURN_IF_ERROR(removal.erase_drives());
  // A failed --exec command must not end the stop of a target without drives.
  if (removal.has_started_erasure()) target.set_state(get_state_name(TargetState::kStopping));
  const Result<bool> is_stopped = stop_target(session, options, target);
  if (!is_stopped.is_ok() || !*is_stopped) return is_stopped.get_status();
  return wait_for_status(session, "stopping", kAdminTimeout, [&](const pb::ClusterStatus& status) {
    const pb::TargetStatus* current = find_target_status(status, options.target_name);
    return current == nullptr || current->addresses().empty() ? ""
                                                              : options.target_name + " is still connected";
  });
}

Result<std::string> retire_configuration(AdminSession& session, const std::string& target_name) {
  const std::optional<LocalProcess> local =
      find_local_process(session.get_config().local_directory, target_name);
  if (!local) return target_name + " is removed; disable its service and revoke its credential";
  std::error_code error;
  std::filesystem::rename(local->directory / kProcessConfigFileName,
                          local->directory / kRemovedConfigFileName, error);
  if (error) return make_system_error(error.value(), "cannot rename the configuration of " + local->id);
  return fmt::format("{} is removed; its files remain in {}", local->id, local->directory.string());
}

Status remove_target(AdminSession& session, const MaintenanceOptions& options, const GlobalOptions& global) {
  const Result<pb::TargetStatus> target = fetch_target_status(session, options.target_name);
  if (!target.is_ok()) return target.get_status();
  DriveRemoval removal(session, options, {target->drives().begin(), target->drives().end()});
  if (is_running_and_drained(*target))
    TWINBLOCK_RETURN_IF_ERROR(erase_and_stop_target(session, options, *target, removal));
  TWINBLOCK_RETURN_IF_ERROR(removal.remove_from_metadata());
  const Result<std::string> message = retire_configuration(session, options.target_name);
  if (message.is_ok()) removal.print_result(global, *message);
  return message.get_status();
}

Result<std::string> run_rolling_restart(AdminSession& session, const MaintenanceOptions& options) {
  const auto skipped_names = restart_cluster(session, options);
  if (!skipped_names.is_ok()) return skipped_names.get_status();
  if (skipped_names->empty()) return "every process has restarted";
  return fmt::format(
      "not restarted, because down or in a planned stop: {}; the other processes have restarted",
      fmt::join(*skipped_names, ", "));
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
  if (action == run_stop || action == run_target_drain) {
    command.add_option("TARGET", options->target_names, "Target names")->check(make_name_validator("target"));
    command.add_option("--rack", options->rack, "All targets of this rack")
        ->check(make_name_validator("rack"));
  } else if (!path.starts_with("cluster ")) {
    add_target_argument(command, *options);
  }
  if (path.starts_with("drive ")) add_drive_argument(command, *options);
  return command;
}

const CommandRegistration kRegistration([](CommandLine& command_line) {
  command_line.get_group("target").description("Run, stop, drain and remove targets");
  auto options = std::make_shared<MaintenanceOptions>();
  const auto add_command = std::bind_front(add_maintenance_command, std::ref(command_line), options);

  CLI::App& stop =
      add_command("target stop", "Move IO off targets and stop them, without starting a rebuild", run_stop);
  add_exec_option(stop, *options, "stop");
  add_duration_option(stop, "--defer", options->deferral,
                      "Rebuild only after this long (default: 5m; at most 7d)");
  CLI::App& restart = add_command(
      "target restart", "Move IO off a target, restart it and wait until it has caught up", run_restart);
  add_exec_option(restart, *options, "restart");
  add_wait_options(restart, *options);
  for (const std::string subject : {"target", "drive"}) {
    add_wait_options(add_command(subject + " drain", "Move all replicas off a " + subject,
                                 subject == "target" ? run_target_drain : run_drain),
                     *options);
    add_command(subject + " resume", "Put a drained " + subject + " back into service", run_resume);
  }
  CLI::App& remove =
      add_admin_command(command_line, "target remove",
                        "Erase, stop and forget a target that is drained, or has failed and been rebuilt",
                        [options](AdminSession& session, const GlobalOptions& global) {
                          return remove_target(session, *options, global);
                        });
  add_target_argument(remove, *options);
  add_exec_option(remove, *options, "stop");
  add_removal_options(remove, *options);

  CLI::App& rolling_restart =
      add_command("cluster restart", "Restart every manager and target, one at a time", run_rolling_restart);
  add_exec_option(rolling_restart, *options, "restart");
  add_timeout_option(rolling_restart, options->timeout);
});

}  // namespace
}  // namespace twinblock
