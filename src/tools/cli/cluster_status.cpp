#include "tools/cli/cluster_status.h"

#include "base/size.h"
#include "config/local_cluster.h"
#include "io/task_scope.h"
#include "protocol/status_states.h"
#include "tools/cli/output.h"
#include "tools/local_cluster/process_control.h"

namespace twinblock {
namespace {

constexpr Duration kMinPollInterval = 20ms;
constexpr Duration kMaxPollInterval = 500ms;
constexpr Duration kMinRequestTimeout = 1s;
constexpr Duration kProbeTimeout = 1s;
constexpr double kMaxTimeoutSeconds = 1e8;

Task<> probe_manager(Network& network, TimePoint deadline, ManagerProbe& probe) {
  const auto stream = co_await network.connect(probe.address, deadline);
  if (stream.is_ok() && (*stream)->get_peer().role == Role::kManager) probe.name = (*stream)->get_peer().name;
}

// The manager learns of a killed local target a moment after the caller does.
std::string find_undetected_failure(const ClusterConfig& config, const pb::ClusterStatus& status) {
  for (LocalProcess& process : list_local_processes(config.local_directory)) {
    const pb::TargetStatus* target = find_target_status(status, process.id);
    if (target == nullptr || parse_target_state(target->state()) != TargetState::kUp) continue;
    wait_if_exiting(process);
    if (!process.is_running) return fmt::format("{} has exited", process.id);
  }
  return "";
}

}  // namespace

std::string describe_rebuild(const pb::RebuildStatus& rebuild) {
  std::string text =
      fmt::format("{} groups, {:.0f}% copied", rebuild.group_count(), 100 * rebuild.completed_fraction());
  if (rebuild.bytes_per_second() != 0) text += fmt::format(", {}/s", format_size(rebuild.bytes_per_second()));
  if (rebuild.remaining_seconds() != 0) text += fmt::format(", about {} s left", rebuild.remaining_seconds());
  return rebuild.reason().empty() ? text : fmt::format("{}; {}", text, rebuild.reason());
}

std::string describe_health(const pb::ClusterStatus& status) {
  return "health is " + status.health() +
         (status.problems().empty() ? "" : ": " + status.problems(0).description());
}

const pb::TargetStatus* find_target_status(const pb::ClusterStatus& status, const std::string& name) {
  const auto target = std::ranges::find(status.targets(), name, &pb::TargetStatus::id);
  return target == status.targets().end() ? nullptr : &*target;
}

Status wait_for_status(AdminSession& session, const std::string& label, std::optional<Duration> timeout,
                       const StatusCondition& describe_unmet_condition) {
  const Environment& environment = session.get_environment();
  const TimePoint deadline = timeout ? environment.get_time() + *timeout : kNoDeadline;
  ProgressBar progress(label);
  double completed_fraction = 0;  // A new leader counts from 0.
  for (Duration interval = kMinPollInterval;;
       interval = std::min(interval + interval / 8, kMaxPollInterval)) {
    const auto status = session.fetch_status(std::max(deadline - environment.get_time(), kMinRequestTimeout));
    if (status.get_code() == ErrorCode::kPermissionDenied ||
        status.get_code() == ErrorCode::kUnsupportedVersion)
      return status.get_status();
    std::string unmet_condition =
        status.is_ok() ? describe_unmet_condition(*status) : std::string(status.get_status().get_message());
    if (unmet_condition.empty()) return {};
    if (environment.get_time() >= deadline)
      return make_error(ErrorCode::kTimeout, "timed out: {}", unmet_condition);
    if (status.is_ok()) {
      const pb::RebuildStatus& rebuild = status->rebuild();
      completed_fraction = std::max(completed_fraction, rebuild.completed_fraction());
      if (rebuild.group_count() != 0 || !rebuild.reason().empty())
        unmet_condition = describe_rebuild(rebuild);
    }
    progress.update_progress(completed_fraction, unmet_condition);
    session.sleep_for(interval);
  }
}

Status wait_until_healthy(AdminSession& session, std::optional<Duration> timeout) {
  return wait_for_status(session, "recovering", timeout, [&](const pb::ClusterStatus& status) {
    return parse_health(status.health()) == Health::kOk
               ? find_undetected_failure(session.get_config(), status)
               : describe_health(status);
  });
}

std::vector<ManagerProbe> probe_managers(AdminSession& session) {
  std::vector<ManagerProbe> probes;
  for (const std::string& address : session.get_config().manager_addresses) probes.push_back({address});
  UringEnvironment& environment = session.get_environment();
  TaskScope tasks(environment);
  for (ManagerProbe& probe : probes)
    tasks.spawn(probe_manager(session.get_networks().control, environment.get_time() + kProbeTimeout, probe));
  environment.run(tasks.wait_for_all());
  return probes;
}

void add_timeout_option(CLI::App& command, std::optional<Duration>& timeout) {
  const auto store_timeout = [&timeout](double seconds) {
    if (!(seconds >= 0 && seconds <= kMaxTimeoutSeconds))
      throw CLI::ValidationError("--timeout", "expected a number of seconds, at least 0");
    timeout = std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
  };
  command.add_option_function<double>("--timeout", store_timeout, "Fail after this long (default: no limit)")
      ->type_name("SECONDS");
}

}  // namespace twinblock
