// The steps that the target, drive and rolling-restart commands share.
#pragma once

#include "config/local_cluster.h"
#include "tools/cli/cluster_status.h"

namespace twinblock {

constexpr const char* kDefaultTargetConfigPath = "/etc/twinblock/target.toml";

struct MaintenanceOptions {
  std::string target_name;
  std::string drive;  // Path or UUID. Empty selects the whole target.
  // A shell command that stops or restarts a process on another machine. Not needed for a local cluster.
  std::string shell_command;
  bool skips_wait = false;
  std::optional<Duration> timeout;
  std::optional<std::chrono::seconds> deferral{};  // Of the rebuild after a stop.
  bool is_assumed_lost = false;                    // For a removal.
  bool keeps_data = false;                         // For a removal.
  // For the commands that take several targets.
  std::vector<std::string> target_names{};
  std::string rack{};
};

void add_target_argument(CLI::App& command, MaintenanceOptions& options);
void add_drive_argument(CLI::App& command, MaintenanceOptions& options);
// `verb` is "stop" or "restart".
void add_exec_option(CLI::App& command, MaintenanceOptions& options, const std::string& verb);
// --assume-lost, --keep-data and --timeout.
void add_removal_options(CLI::App& command, MaintenanceOptions& options);
void add_wait_options(CLI::App& command, MaintenanceOptions& options);

// Gives each step of a command the time that remains of --timeout.
class StepTimer {
 public:
  StepTimer(AdminSession& session, const MaintenanceOptions& options)
      : environment_(session.get_environment()), options_(options) {}

  std::optional<Duration> get_remaining_time() const;
  MaintenanceOptions make_step(const std::string& target_name) const;

 private:
  const Environment& environment_;
  const MaintenanceOptions& options_;
  TimePoint start_time_ = environment_.get_time();
};

std::optional<LocalProcess> find_local_process(const std::string& local_directory, const std::string& id);
// Returns the target or drive as text.
std::string describe_subject(const MaintenanceOptions& options);

Result<pb::TargetStatus> get_target_status(const pb::ClusterStatus& status, const std::string& name);
Result<pb::TargetStatus> fetch_target_status(AdminSession& session, const std::string& name);
Status change_target(AdminSession& session, const MaintenanceOptions& options, pb::TargetAction action,
                     const std::vector<std::string>& additional_target_names = {});
// Whether a group needs the data of the drive, as the manager has decided.
bool is_drive_needed(const pb::ClusterStatus& status, const pb::DriveStatus& drive);
Status wait_for_drain(AdminSession& session, const MaintenanceOptions& options);
bool is_drive_refused(const pb::DriveStatus& drive);
// False for a refused drive, whose UUID can belong to another one.
bool has_own_uuid(const pb::DriveStatus& drive);
Status drain_replicas(AdminSession& session, const MaintenanceOptions& options);

Status check_restartable(AdminSession& session, const MaintenanceOptions& options, const std::string& id);
// Both move the epochs first. stop_target() returns whether it could also end the process. `before` is the
// status of the target before the command has changed it.
Result<bool> stop_target(AdminSession& session, const MaintenanceOptions& options,
                         const pb::TargetStatus& before);
Status restart_target(AdminSession& session, const MaintenanceOptions& options);
// Runs `shell_command`, or if that is empty, sends SIGHUP to the target of a local cluster.
Status reload_target(AdminSession& session, const pb::TargetStatus& target, const std::string& shell_command);
// Restarts every process in turn, and waits for full health between them. Returns the targets that it has
// skipped, because they are down or in a planned stop.
Result<std::vector<std::string>> restart_cluster(AdminSession& session, const MaintenanceOptions& options);

}  // namespace twinblock
