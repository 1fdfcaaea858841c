#include "tools/cli/maintenance.h"

#include <csignal>
#include <future>

#include "base/address.h"
#include "base/quoted_text.h"
#include "protocol/status_outage.h"
#include "protocol/status_states.h"
#include "tools/cli/output.h"
#include "tools/local_cluster/local_etcd.h"
#include "tools/local_cluster/process_control.h"

namespace twinblock {
namespace {

// A process that has not returned by then has failed to start; catching up afterwards may take any time.
constexpr Duration kReturnTimeout = 300s;
// A process that still runs this long after its --exec command has not been restarted.
constexpr Duration kExitTimeout = 20s;
constexpr Duration kProbeInterval = 100ms;

struct ServerProcess {
  std::string role;
  std::string id;
  std::string host;  // Empty if it is unknown.
};

std::string parse_host(const std::string& address) {
  const Result<HostAndPort> parsed = parse_address(address);
  return parsed.is_ok() ? parsed->host : "";
}

// The values come from the cluster, so they reach the shell as variables and never as command text.
Status run_shell_command(AdminSession& session, const std::string& command, const ServerProcess& process,
                         std::string_view option_name = "--exec") {
  if (process.host.empty())
    return make_error(ErrorCode::kUnavailable, "the address of {} is unknown", process.id);
  setenv("TWINBLOCK_ROLE", process.role.c_str(), 1);
  setenv("TWINBLOCK_ID", process.id.c_str(), 1);
  setenv("TWINBLOCK_HOST", process.host.c_str(), 1);
  // Standard output is reserved for the result.
  std::future<int> exit_status = std::async(std::launch::async, [&command] {
    // NOLINTNEXTLINE(bugprone-command-processor): `command` is the shell command of --exec.
    return std::system(("exec >&2\n" + command).c_str());
  });
  while (exit_status.wait_for(0s) != std::future_status::ready) session.sleep_for(kProbeInterval);
  if (exit_status.get() == 0) return {};
  return make_error(ErrorCode::kIoError, "the {} command failed for {}", option_name, process.id);
}

Status restart_server_process(AdminSession& session, const MaintenanceOptions& options,
                              const ServerProcess& process) {
  TWINBLOCK_RETURN_IF_ERROR(check_restartable(session, options, process.id));
  if (!options.shell_command.empty()) return run_shell_command(session, options.shell_command, process);
  if (process.role == "etcd")
    TWINBLOCK_RETURN_IF_ERROR(restore_local_etcd_voters(session.get_config().local_directory));
  const LocalProcess local = *find_local_process(session.get_config().local_directory, process.id);
  TWINBLOCK_RETURN_IF_ERROR(stop_processes({local}, SIGINT));
  return local.kind == ProcessKind::kEtcd ? start_local_etcd({local}) : start_processes({local}, false);
}

ServerProcess describe_target(const pb::TargetStatus& target) {
  return {"target", target.id(),
          target.addresses().empty() ? target.last_host() : parse_host(target.addresses(0))};
}

pb::AdminRequest make_change_request(const MaintenanceOptions& options, pb::TargetAction action) {
  pb::AdminRequest request;
  pb::ChangeTarget& change = *request.mutable_change_target();
  change.set_target_name(options.target_name);
  change.set_drive(options.drive);
  change.set_action(action);
  if (action == pb::TARGET_ACTION_PREPARE_STOP && options.deferral)
    change.set_deferral_seconds(options.deferral->count());
  change.set_is_assumed_lost(action == pb::TARGET_ACTION_REMOVE && options.is_assumed_lost);
  return request;
}

// Ends the prepared stop if the process could not be stopped, so that its replicas are not left behind. The
// stop of an earlier `target stop` stays.
Status resume_on_failure(AdminSession& session, const pb::TargetStatus& before, Status status) {
  const bool was_stopped = parse_target_state(before.state()) == TargetState::kStopping ||
                           before.cause() == pb::PROBLEM_CAUSE_PLANNED_STOP;
  if (status.is_ok() || (was_stopped && !before.is_restart_pending())) return status;
  pb::AdminRequest request = make_change_request({.target_name = before.id()}, pb::TARGET_ACTION_RESUME);
  request.mutable_change_target()->set_cancels_only_stop(true);
  (void)session.send_request(request, kLongAdminTimeout);
  return status;
}

Status make_restart_error(const std::string& id) {
  return make_error(ErrorCode::kTimeout,
                    "{} did not restart: the same process still runs; check the --exec command", id);
}

// Empty if the manager has not answered.
pb::ManagerLink find_link(AdminSession& session, const std::string& manager_name) {
  for (const pb::ManagerLink& link : session.get_connection().list_links()) {
    if (link.manager_name() == manager_name) return link;
  }
  return {};
}

// The health of the cluster does not depend on a standby, so it does not show that one cannot lead.
Status wait_for_store_access(AdminSession& session, const std::string& manager_name, TimePoint deadline) {
  for (;; session.sleep_for(kProbeInterval)) {
    const pb::ManagerLink link = find_link(session, manager_name);
    if (link.has_store_problem()) {
      return make_error(ErrorCode::kUnavailable, "{} has restarted, but cannot lead: {}", manager_name,
                        link.store_problem().description());
    }
    if (!link.is_awaiting_store()) return {};
    if (session.get_environment().get_time() >= deadline)
      return make_error(ErrorCode::kTimeout, "{} has restarted, but has not reached etcd", manager_name);
  }
}

Status restart_manager(AdminSession& session, const MaintenanceOptions& options,
                       const ServerProcess& process) {
  UringEnvironment& environment = session.get_environment();
  const TimePoint deadline = environment.get_time() + options.timeout.value_or(kReturnTimeout);
  const TimePoint answer_deadline = environment.get_time() + kAdminTimeout;
  while (find_link(session, process.id).process_id() == 0) {
    if (environment.get_time() >= answer_deadline)
      return make_error(ErrorCode::kTimeout, "{} does not answer", process.id);
    session.sleep_for(kProbeInterval);
  }
  const uint64_t old_id = find_link(session, process.id).process_id();
  TWINBLOCK_RETURN_IF_ERROR(restart_server_process(session, options, process));
  for (TimePoint exit_deadline = environment.get_time() + kExitTimeout;; session.sleep_for(kProbeInterval)) {
    const bool has_exited = find_link(session, process.id).process_id() != old_id;
    const bool is_running = std::ranges::count(probe_managers(session), process.id, &ManagerProbe::name) > 0;
    if (is_running && has_exited) return wait_for_store_access(session, process.id, deadline);
    const TimePoint now = environment.get_time();
    if (!is_running) {
      TWINBLOCK_RETURN_IF_ERROR(check_expiry(session.get_config().credential));
      exit_deadline = now + kExitTimeout;
    }
    if (now < std::min(deadline, exit_deadline)) continue;
    return is_running ? make_restart_error(process.id)
                      : make_error(ErrorCode::kTimeout, "{} did not return", process.id);
  }
}

Status wait_for_target(AdminSession& session, const std::string& activity, const std::string& name,
                       Duration timeout, const std::function<bool(const pb::TargetStatus&)>& condition,
                       const std::string& failure) {
  return wait_for_status(session, activity, timeout, [&](const pb::ClusterStatus& status) {
    const pb::TargetStatus* target = find_target_status(status, name);
    return target != nullptr && condition(*target) ? "" : failure;
  });
}

Status wait_for_exit(AdminSession& session, const pb::TargetStatus& before, const StepTimer& timer,
                     const std::string& failure) {
  const auto has_exited = [&](const pb::TargetStatus& target) {
    return target.incarnation() != before.incarnation() ||
           parse_target_state(target.state()) == TargetState::kDown;
  };
  return wait_for_target(session, "stopping", before.id(),
                         std::min(timer.get_remaining_time().value_or(kExitTimeout), kExitTimeout),
                         has_exited, failure);
}

Status wait_for_new_incarnation(AdminSession& session, const pb::TargetStatus& before,
                                const StepTimer& timer) {
  const auto has_returned = [&](const pb::TargetStatus& target) {
    return target.incarnation() != before.incarnation() &&
           parse_target_state(target.state()) != TargetState::kDown;
  };
  TWINBLOCK_RETURN_IF_ERROR(
      wait_for_exit(session, before, timer, std::string(make_restart_error(before.id()).get_message())));
  return wait_for_target(session, "restarting", before.id(),
                         timer.get_remaining_time().value_or(kReturnTimeout), has_returned,
                         before.id() + " has not returned");
}

bool is_in_service(const pb::TargetStatus& target) {
  const std::optional<TargetState> state = parse_target_state(target.state());
  return state != TargetState::kDown && state != TargetState::kStopping;
}

Status complete_interrupted_restarts(AdminSession& session, const StepTimer& timer) {
  const Result<pb::ClusterStatus> status = session.fetch_status();
  if (!status.is_ok()) return status.get_status();
  if (std::ranges::none_of(status->targets(), &pb::TargetStatus::is_restart_pending)) return {};
  for (const pb::TargetStatus& target : status->targets()) {
    if (!target.is_restart_pending()) continue;
    fmt::print(stderr, "completing the interrupted restart of {}\n", target.id());
    MaintenanceOptions step = timer.make_step(target.id());
    step.skips_wait = true;
    TWINBLOCK_RETURN_IF_ERROR(restart_target(session, step));
  }
  return wait_until_healthy(session, timer.get_remaining_time());
}

// Standby managers go before the leader, so that the leadership changes once. Stopped targets stay stopped.
Result<std::vector<ServerProcess>> plan_restarts(AdminSession& session, const MaintenanceOptions& options) {
  const Result<pb::ClusterStatus> status = session.fetch_status();
  if (!status.is_ok()) return status.get_status();
  if (parse_health(status->health()) != Health::kOk)
    return make_error(ErrorCode::kBusy, "a rolling restart requires full health, but {}",
                      describe_health(*status));
  std::vector<ServerProcess> plan;
  for (const LocalProcess& process : list_local_processes(session.get_config().local_directory)) {
    if (process.kind == ProcessKind::kEtcd && options.shell_command.empty())
      plan.push_back({"etcd", process.id});
  }
  std::vector<ManagerProbe> managers = probe_managers(session);
  std::ranges::sort(managers, {},
                    [&](const ManagerProbe& manager) { return manager.name == status->leader(); });
  for (const auto& [address, name] : managers) {
    if (name.empty()) {
      TWINBLOCK_RETURN_IF_ERROR(check_expiry(session.get_config().credential));
      return make_error(ErrorCode::kUnavailable, "the manager at {} does not answer; start it first",
                        address);
    }
    plan.push_back({"manager", name, parse_host(address)});
  }
  for (const pb::TargetStatus& target : status->targets()) {
    if (is_in_service(target)) plan.push_back(describe_target(target));
  }
  for (const ServerProcess& process : plan)
    TWINBLOCK_RETURN_IF_ERROR(check_restartable(session, options, process.id));
  return plan;
}

// Fails if the drain cannot end by itself.
Result<bool> is_drain_complete(const pb::ClusterStatus& status, const MaintenanceOptions& options) {
  const Result<pb::TargetStatus> target = get_target_status(status, options.target_name);
  // A manager without usable metadata lists only the connected drives, and all of them as up.
  if (!target.is_ok() && has_outage(status)) return false;
  if (!target.is_ok()) return target.get_status();
  bool is_complete = true;
  bool is_listed = options.drive.empty();
  for (const pb::DriveStatus& drive : target->drives()) {
    if (!options.drive.empty() && options.drive != drive.path() && options.drive != drive.uuid()) continue;
    is_listed = true;
    const std::optional<DriveState> state = parse_drive_state(drive.state());
    if (state == DriveState::kUp && !has_outage(status)) {
      return make_error(
          ErrorCode::kBusy,
          "drive {} of {} is not draining, as after a resume or a metadata recovery; repeat the command",
          drive.uuid(), options.target_name);
    }
    if (state != DriveState::kUp && !is_drive_needed(status, drive)) continue;
    if (drive.is_drain_awaiting_repair()) {
      return make_error(
          ErrorCode::kBusy,
          "the drain has found damaged blocks that may be readable again only on drive {} of {}; list "
          "them with `twinblock volume verify`, overwrite or discard them, and repeat the command",
          quote_text(drive.path()), options.target_name);
    }
    // R8: only an unreadable block makes a group with all its copies need an absent drive.
    const bool is_awaited_for_repair = (state == DriveState::kDown || state == DriveState::kFailed) &&
                                       parse_health(status.health()) == Health::kOk &&
                                       status.pending_move_count() == 0;
    if (is_awaited_for_repair && !options.is_assumed_lost) {
      return make_error(
          ErrorCode::kBusy,
          "{} may hold the last intact copy of an unreadable block; bring it back, or remove it "
          "with --assume-lost",
          describe_subject(options));
    }
    is_complete &= is_awaited_for_repair;
  }
  return is_complete && (is_listed || !has_outage(status));
}

// Replaces a path by its drive's UUID, because a restart of the target can change the path.
Result<MaintenanceOptions> resolve_drive_path(AdminSession& session, MaintenanceOptions options) {
  if (options.drive.empty()) return options;
  const Result<pb::ClusterStatus> status = session.fetch_status();
  if (!status.is_ok()) return status.get_status();
  // The manager refuses an unknown target, and an unknown or ambiguous path.
  const pb::TargetStatus* target = find_target_status(*status, options.target_name);
  if (target == nullptr) return options;
  const auto has_path = [&](const pb::DriveStatus& drive) {
    return drive.path() == options.drive && has_own_uuid(drive);
  };
  if (std::ranges::count_if(target->drives(), has_path) == 1)
    options.drive = std::ranges::find_if(target->drives(), has_path)->uuid();
  return options;
}

}  // namespace

std::optional<Duration> StepTimer::get_remaining_time() const {
  if (!options_.timeout) return std::nullopt;
  return std::max(start_time_ + *options_.timeout - environment_.get_time(), Duration());
}

MaintenanceOptions StepTimer::make_step(const std::string& target_name) const {
  MaintenanceOptions step = options_;
  step.target_name = target_name;
  step.timeout = get_remaining_time();
  return step;
}

void add_target_argument(CLI::App& command, MaintenanceOptions& options) {
  command.add_option("TARGET", options.target_name, "Target name")
      ->required()
      ->check(make_name_validator("target"));
}

void add_drive_argument(CLI::App& command, MaintenanceOptions& options) {
  command.add_option("DRIVE", options.drive, "Path or UUID")->required()->check(make_nonempty_validator());
}

void add_exec_option(CLI::App& command, MaintenanceOptions& options, const std::string& verb) {
  command
      .add_option("--exec", options.shell_command,
                  fmt::format("Shell command to {0} a process on another machine, such as 'ssh "
                              "$TWINBLOCK_HOST systemctl {0} twinblock-$TWINBLOCK_ROLE'",
                              verb))
      ->type_name("COMMAND");
}

void add_removal_options(CLI::App& command, MaintenanceOptions& options) {
  command.add_flag(
      "--assume-lost", options.is_assumed_lost,
      "State that it is lost permanently, and give up the former replicas that a group still needs");
  command.add_flag("--keep-data", options.keeps_data,
                   "Neither erase the removed drives nor destroy their keys");
  add_timeout_option(command, options.timeout);
}

void add_wait_options(CLI::App& command, MaintenanceOptions& options) {
  command.add_flag("--no-wait", options.skips_wait, "Return once the work has started");
  add_timeout_option(command, options.timeout);
}

std::optional<LocalProcess> find_local_process(const std::string& local_directory, const std::string& id) {
  for (const LocalProcess& process : list_local_processes(local_directory)) {
    if (process.id == id) return process;
  }
  return std::nullopt;
}

std::string describe_subject(const MaintenanceOptions& options) {
  return options.drive.empty() ? options.target_name
                               : fmt::format("drive {} of {}", options.drive, options.target_name);
}

Result<pb::TargetStatus> get_target_status(const pb::ClusterStatus& status, const std::string& name) {
  if (const pb::TargetStatus* target = find_target_status(status, name)) return *target;
  return make_error(ErrorCode::kNotFound, "the cluster has no target {}", quote_text(name));
}

Result<pb::TargetStatus> fetch_target_status(AdminSession& session, const std::string& name) {
  const Result<pb::ClusterStatus> status = session.fetch_status();
  if (!status.is_ok()) return status.get_status();
  return get_target_status(*status, name);
}

Status change_target(AdminSession& session, const MaintenanceOptions& options, pb::TargetAction action,
                     const std::vector<std::string>& additional_target_names) {
  pb::AdminRequest request = make_change_request(options, action);
  request.mutable_change_target()->mutable_additional_target_names()->Add(additional_target_names.begin(),
                                                                          additional_target_names.end());
  return session.send_request(request, kLongAdminTimeout).get_status();
}

bool is_drive_refused(const pb::DriveStatus& drive) {
  const std::optional<DriveState> state = parse_drive_state(drive.state());
  return state == DriveState::kForeign || state == DriveState::kDuplicate || state == DriveState::kMoved;
}

bool has_own_uuid(const pb::DriveStatus& drive) {
  // An absent drive has the state of the refused one at its path, but keeps its UUID and capacity.
  return !drive.uuid().empty() && (!is_drive_refused(drive) || drive.capacity_bytes() != 0);
}

bool is_drive_needed(const pb::ClusterStatus& status, const pb::DriveStatus& drive) {
  if (drive.has_dependent_group_count()) return drive.dependent_group_count() != 0;
  // An older manager does not say which groups keep a former replica on the drive.
  return drive.replica_count() != 0 || parse_drive_state(drive.state()) == DriveState::kDraining ||
         parse_health(status.health()) != Health::kOk;
}

Status drain_replicas(AdminSession& session, const MaintenanceOptions& options) {
  const Result<MaintenanceOptions> resolved = resolve_drive_path(session, options);
  if (!resolved.is_ok()) return resolved.get_status();
  TWINBLOCK_RETURN_IF_ERROR(change_target(session, *resolved, pb::TARGET_ACTION_DRAIN));
  return wait_for_drain(session, *resolved);
}

Status wait_for_drain(AdminSession& session, const MaintenanceOptions& options) {
  if (options.skips_wait) return {};
  Status failure;
  TWINBLOCK_RETURN_IF_ERROR(
      wait_for_status(session, "draining", options.timeout, [&](const pb::ClusterStatus& status) {
        Result<bool> is_complete = is_drain_complete(status, options);
        if (is_complete.is_ok() && *is_complete && has_outage(status)) {
          const Result<pb::ClusterStatus> verified_status = session.fetch_verified_status();
          if (!verified_status.is_ok()) return std::string(verified_status.get_status().get_message());
          is_complete = is_drain_complete(*verified_status, options);
        }
        failure = is_complete.get_status();
        if (!failure.is_ok() || *is_complete) return std::string();
        return status.pending_move_count() == 0
                   ? "the copies are incomplete: " + describe_health(status)
                   : fmt::format("{} replicas have still to move", status.pending_move_count());
      }));
  return failure;
}

Status check_restartable(AdminSession& session, const MaintenanceOptions& options, const std::string& id) {
  if (!options.shell_command.empty() || find_local_process(session.get_config().local_directory, id))
    return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "{} is not in a local cluster, so --exec must say how to restart it", id);
}

Result<bool> stop_target(AdminSession& session, const MaintenanceOptions& options,
                         const pb::TargetStatus& before) {
  const StepTimer timer(session, options);
  TWINBLOCK_RETURN_IF_ERROR(change_target(session, options, pb::TARGET_ACTION_PREPARE_STOP));
  const std::optional<LocalProcess> local =
      find_local_process(session.get_config().local_directory, options.target_name);
  if (options.shell_command.empty()) {
    if (local)
      TWINBLOCK_RETURN_IF_ERROR(resume_on_failure(session, before, stop_processes({*local}, SIGINT)));
    return local.has_value();
  }
  // Its server may be switched off. An earlier leader reports neither the host nor a silence.
  const bool has_exited = before.addresses().empty() && !before.last_host().empty() && !before.is_silent();
  if (has_exited && before.cause() == pb::PROBLEM_CAUSE_PLANNED_STOP) return true;
  TWINBLOCK_RETURN_IF_ERROR(resume_on_failure(
      session, before, run_shell_command(session, options.shell_command, describe_target(before))));
  TWINBLOCK_RETURN_IF_ERROR(resume_on_failure(
      session, before,
      wait_for_exit(session, before, timer, before.id() + " still runs; check the --exec command")));
  return true;
}

Status restart_target(AdminSession& session, const MaintenanceOptions& options) {
  const StepTimer timer(session, options);
  const Result<pb::TargetStatus> before = fetch_target_status(session, options.target_name);
  if (!before.is_ok()) return before.get_status();
  TWINBLOCK_RETURN_IF_ERROR(check_restartable(session, options, options.target_name));
  const bool is_down = parse_target_state(before->state()) == TargetState::kDown;
  if (!is_down || before->is_silent()) {
    pb::AdminRequest request =
        make_change_request({.target_name = options.target_name}, pb::TARGET_ACTION_PREPARE_STOP);
    request.mutable_change_target()->set_is_restart(true);
    Status status = session.send_request(request, kLongAdminTimeout).get_status();
    // A silent target may still serve a last copy. Any other obstacle may be one that its restart removes.
    if (!status.is_ok() && (!is_down || status.get_code() == ErrorCode::kBusy)) return status;
  }
  TWINBLOCK_RETURN_IF_ERROR(resume_on_failure(
      session, *before, restart_server_process(session, options, describe_target(*before))));
  TWINBLOCK_RETURN_IF_ERROR(
      resume_on_failure(session, *before, wait_for_new_incarnation(session, *before, timer)));
  return options.skips_wait ? Status() : wait_until_healthy(session, timer.get_remaining_time());
}

Status reload_target(AdminSession& session, const pb::TargetStatus& target,
                     const std::string& shell_command) {
  if (!shell_command.empty())
    return run_shell_command(session, shell_command, describe_target(target), "--reload-exec");
  const auto local = find_local_process(session.get_config().local_directory, target.id());
  if (!local || !local->is_running)
    return make_error(ErrorCode::kUnavailable, "{} is not running; start it", target.id());
  return kill(local->pid, SIGHUP) == 0 ? Status() : make_system_error(errno, "cannot reload " + target.id());
}

Result<std::vector<std::string>> restart_cluster(AdminSession& session, const MaintenanceOptions& options) {
  const StepTimer timer(session, options);
  TWINBLOCK_RETURN_IF_ERROR(complete_interrupted_restarts(session, timer));
  const Result<std::vector<ServerProcess>> plan = plan_restarts(session, options);
  if (!plan.is_ok()) return plan.get_status();
  for (size_t index = 0; index < plan->size(); ++index) {
    const ServerProcess& process = (*plan)[index];
    const MaintenanceOptions step = timer.make_step(process.id);
    if (step.timeout == Duration())
      return make_error(ErrorCode::kTimeout, "timed out before the restart of {}", process.id);
    print_progress_step("restarting " + process.id, index, plan->size());
    if (process.role == "target") {
      TWINBLOCK_RETURN_IF_ERROR(restart_target(session, step));
      continue;
    }
    TWINBLOCK_RETURN_IF_ERROR(process.role == "manager" ? restart_manager(session, step, process)
                                                        : restart_server_process(session, step, process));
    TWINBLOCK_RETURN_IF_ERROR(wait_until_healthy(session, timer.get_remaining_time()));
  }
  // A target that was only silent at the start has returned with its old process.
  const Result<pb::ClusterStatus> status = session.fetch_status();
  if (!status.is_ok()) return status.get_status();
  std::vector<std::string> skipped_names;
  for (const pb::TargetStatus& target : status->targets()) {
    const auto is_target = [&](const ServerProcess& process) {
      return process.role == "target" && process.id == target.id();
    };
    if (std::ranges::any_of(*plan, is_target)) continue;
    if (is_in_service(target)) {
      TWINBLOCK_RETURN_IF_ERROR(restart_target(session, timer.make_step(target.id())));
    } else {
      skipped_names.push_back(target.id());
    }
  }
  return skipped_names;
}

}  // namespace twinblock
