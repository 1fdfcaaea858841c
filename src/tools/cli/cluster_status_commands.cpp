#include <fmt/format.h>

#include "base/size.h"
#include "config/local_cluster.h"
#include "config/process_config.h"
#include "protocol/problem.h"
#include "protocol/status_states.h"
#include "server/admin/admin_json.h"
#include "tools/cli/cluster_status.h"
#include "tools/cli/output.h"

namespace twinblock {
namespace {

constexpr Duration kStatusTimeout = 5s;

Json& find_or_append(Json& array, const char* key, const std::string& value, Json initial_element) {
  for (Json& element : array) {
    if (element[key] == value) return element;
  }
  initial_element[key] = value;
  return array.emplace_back(std::move(initial_element));
}

void add_local_manager(const LocalProcess& process, const std::string& leader, Json& manager) {
  manager["state"] = process.is_running ? "up" : "down";
  manager["leader"] = process.id == leader;
  const Result<ManagerConfig> config = load_manager_config(process.directory / kProcessConfigFileName);
  if (!config.is_ok()) return;
  manager["address"] = config->listen_address;
  manager["host"] = parse_address(config->listen_address)->host;
  manager["metrics_address"] = config->metrics_address;
  manager["api_address"] = config->api_address;
}

void add_local_target(const LocalProcess& process, Json& target) {
  const Result<TargetConfig> config = load_target_config(process.directory / kProcessConfigFileName);
  if (!config.is_ok()) return;
  target["host"] = config->listen_address.host;
  target["metrics_address"] = config->metrics_address;
  // The manager does not know the drives of a target that has not registered.
  for (const std::string& path : config->drive_paths) {
    // A target with a relative --config reports relative paths.
    const std::string relative_path = std::filesystem::path(path).lexically_relative(process.directory);
    // After a reload, it reports a drive by the name with which it has opened it.
    const auto is_same_drive = [&](Json& drive) {
      std::error_code error;
      return drive["path"] == relative_path ||
             std::filesystem::equivalent(drive["path"].get<std::string>(), path, error);
    };
    if (std::ranges::none_of(target["drives"], is_same_drive))
      find_or_append(target["drives"], "path", path, {{"state", "unknown"}});
  }
}

// Adds what only this machine knows.
void add_local_processes(const std::vector<LocalProcess>& processes, bool has_leader, Json& status) {
  status["etcd_members"] = Json::array();
  for (const LocalProcess& process : processes) {
    pb::TargetStatus unregistered_target;
    unregistered_target.set_state(process.is_running ? (has_leader ? "unregistered" : "unknown") : "down");
    Json& entry =
        process.kind == ProcessKind::kTarget
            ? find_or_append(status["targets"], "id", process.id, convert_to_json(unregistered_target))
            : find_or_append(status[process.kind == ProcessKind::kManager ? "managers" : "etcd_members"],
                             "id", process.id, {});
    entry["pid"] = process.pid;
    entry["running"] = process.is_running;
    if (process.kind == ProcessKind::kManager) add_local_manager(process, status["leader"], entry);
    if (process.kind == ProcessKind::kTarget) add_local_target(process, entry);
    if (process.kind == ProcessKind::kEtcd) entry["host"] = get_loopback_host(process);
  }
}

std::string format_headline(const pb::ClusterStatus& status) {
  if (status.problems().empty()) return status.health();
  return fmt::format("{}, {} problem{} (worst: {})", status.health(), status.problem_count(),
                     status.problem_count() == 1 ? "" : "s", get_severity_name(status.worst_severity()));
}

std::string format_target_state(const pb::TargetStatus& target) {
  const std::string cause = get_cause_name(target.cause());
  if (target.cause() == pb::PROBLEM_CAUSE_NONE || cause == "target_" + target.state()) return target.state();
  return fmt::format("{} ({})", target.state(), cause);
}

void print_status_summary(const pb::ClusterStatus& status, const Json& managers) {
  std::vector<std::string> manager_states;
  for (const Json& manager : managers) {
    manager_states.push_back(
        fmt::format("{} ({}){}", manager.value("id", ""),
                    manager["leader"] == true  ? "leader"
                    : manager["state"] == "up" ? "standby"
                                               : "down",
                    manager.value("version", "").empty() ? "" : " " + manager.value("version", "")));
  }
  std::vector<std::vector<std::string>> rows = {
      {"health:", format_headline(status)}, {"managers:", fmt::to_string(fmt::join(manager_states, ", "))}};
  if (!status.leader().empty()) {
    rows.push_back(
        {"capacity:", fmt::format("{} used and {} provisioned of {}, counting every copy",
                                  format_size(status.used_bytes()), format_size(status.provisioned_bytes()),
                                  format_size(status.capacity_bytes()))});
    const uint32_t retained_count = status.retained_volume_count();
    rows.push_back(
        {"volumes:",
         fmt::format("{}{}, with {} attachments; {} connected nodes", status.volume_count() - retained_count,
                     retained_count == 0 ? "" : fmt::format(" and {} deleted but retained", retained_count),
                     status.attachment_count(), status.node_count())});
    rows.push_back(
        {"groups:", fmt::format("{}, of which {} degraded and {} unavailable", status.group_count(),
                                status.degraded_group_count(), status.unavailable_group_count())});
    rows.push_back(
        {"IO:", fmt::format("{} reads/s, {} writes/s, {}/s, p99 {} us", status.load().read_iops(),
                            status.load().write_iops(), format_size(status.load().bytes_per_second()),
                            status.load().p99_us())});
    rows.push_back(
        {"replica IO:", fmt::format("{} reads/s, {} writes/s, p99 {} us", status.replica_reads_per_second(),
                                    status.replica_writes_per_second(), status.p99_latency_us())});
  }
  if (status.rebuild().group_count() != 0) rows.push_back({"rebuild:", describe_rebuild(status.rebuild())});
  if (status.pending_move_count() != 0)
    rows.push_back({"moves:", fmt::format("{} replicas pending", status.pending_move_count())});
  print_table(rows);
}

void print_problems(const pb::ClusterStatus& status) {
  for (const pb::Problem& problem : status.problems()) {
    print_table({{""},
                 {"problem:", problem.description()},
                 {"cause:", fmt::format("{} ({})", get_cause_name(problem.cause()),
                                        get_severity_name(problem.severity()))}});
    if (problem.volume_count() != 0) {
      const int unlisted_count = static_cast<int>(problem.volume_count()) - problem.volumes_size();
      print_table(
          {{"volumes:", fmt::format("{}{}", fmt::join(problem.volumes(), ", "),
                                    unlisted_count > 0
                                        ? fmt::format(" and {} more (`twinblock volume list --problem {}`)",
                                                      unlisted_count, problem.id())
                                        : "")}});
    }
    print_table({{"action: ", problem.action()}});
  }
}

// target-2 goes before target-10.
void sort_targets(pb::ClusterStatus& status) {
  std::ranges::sort(*status.mutable_targets(),
                    [](const pb::TargetStatus& left, const pb::TargetStatus& right) {
                      return strverscmp(left.id().c_str(), right.id().c_str()) < 0;
                    });
}

void print_targets(const pb::ClusterStatus& status, bool lists_drives) {
  std::vector<std::vector<std::string>> rows = {
      {"TARGET", "STATE", "RACK", "DRIVES UP", "USED", "CAPACITY", "VERSION"}};
  if (lists_drives) rows.back() = {"TARGET", "DRIVE", "STATE", "REPLICAS", "USED", "CAPACITY", "UUID"};
  for (const pb::TargetStatus& target : status.targets()) {
    uint64_t used_bytes = 0;
    uint64_t capacity_bytes = 0;
    for (const pb::DriveStatus& drive : target.drives()) {
      used_bytes += drive.used_bytes();
      capacity_bytes += drive.capacity_bytes();
      if (!lists_drives) continue;
      rows.push_back({target.id(), drive.path(), drive.state(), std::to_string(drive.replica_count()),
                      format_size(drive.used_bytes()), format_size(drive.capacity_bytes()), drive.uuid()});
    }
    if (lists_drives) continue;
    rows.push_back({target.id(), format_target_state(target), target.rack().empty() ? "-" : target.rack(),
                    fmt::format("{}/{}",
                                std::ranges::count(target.drives(), get_state_name(DriveState::kUp),
                                                   &pb::DriveStatus::state),
                                target.drives_size()),
                    format_size(used_bytes), format_size(capacity_bytes),
                    target.version().empty() ? "-" : target.version()});
  }
  if (!status.targets().empty()) print_table(rows);
}

Result<pb::ClusterStatus> fetch_status_if_managed(AdminSession& session,
                                                  const std::vector<LocalProcess>& processes) {
  const auto is_running_manager = [](const LocalProcess& process) {
    return process.kind == ProcessKind::kManager && process.is_running;
  };
  if (!processes.empty() && std::ranges::none_of(processes, is_running_manager))
    return Status(ErrorCode::kUnavailable, "no manager is running");
  return session.fetch_status(kStatusTimeout);
}

Status show_status(AdminSession& session, const GlobalOptions& global, bool lists_drives) {
  const std::vector<LocalProcess> processes = list_local_processes(session.get_config().local_directory);
  const Result<pb::ClusterStatus> fetched = fetch_status_if_managed(session, processes);
  pb::ClusterStatus status;
  if (fetched.is_ok()) {
    status = *fetched;
  } else if (fetched.get_code() == ErrorCode::kPermissionDenied ||
             fetched.get_code() == ErrorCode::kUnsupportedVersion) {
    return fetched.get_status();
  } else {
    status.set_health("unavailable");
    for (const pb::ManagerLink& link : session.get_connection().list_links()) {
      if (link.has_store_problem()) *status.add_problems() = link.store_problem();
    }
    if (status.problems().empty()) {
      *status.add_problems() = make_problem(
          pb::PROBLEM_CAUSE_NO_LEADER, std::string(fetched.get_status().get_message()),
          "Start the managers and read their logs. Attached volumes keep working until a target fails.");
    }
  }
  summarize_problems(status);
  status.mutable_rebuild();
  sort_targets(status);

  Json output = convert_to_json(status);
  output["managers"] = Json::array();
  if (processes.empty()) {
    for (const auto& [address, name] : probe_managers(session)) {
      output["managers"].push_back({{"id", name.empty() ? address : name},
                                    {"address", address},
                                    {"state", name.empty() ? "down" : "up"},
                                    {"leader", !name.empty() && name == status.leader()}});
    }
  } else {
    add_local_processes(processes, fetched.is_ok(), output);
  }
  for (Json& manager : output["managers"]) {
    const auto entry = std::ranges::find(status.managers(), manager.value("id", ""), &pb::ManagerStatus::id);
    manager["version"] = entry == status.managers().end() ? "" : entry->version();
    if (entry != status.managers().end() && entry->state() == "down") manager["state"] = "down";
  }
  if (global.is_json) {
    print_json(output);
  } else {
    print_status_summary(status, output["managers"]);
    if (!status.targets().empty()) print_table({{""}});
    print_targets(status, lists_drives);
    print_problems(status);
  }
  if (fetched.is_ok() && status.leader().empty()) return {ErrorCode::kUnavailable, "no manager leads"};
  return fetched.get_status();
}

Status list_targets(AdminSession& session, const GlobalOptions& global) {
  Result<pb::ClusterStatus> status = session.fetch_status();
  if (!status.is_ok()) return status.get_status();
  sort_targets(*status);
  global.is_json ? print_json({{"targets", convert_to_json(*status)["targets"]}})
                 : print_targets(*status, false);
  return {};
}

const CommandRegistration kRegistration([](CommandLine& command_line) {
  auto lists_drives = std::make_shared<bool>();
  for (const char* path : {"cluster status", "status"}) {
    add_admin_command(command_line, path, "Show the health, what is wrong and what to do",
                      [lists_drives](AdminSession& session, const GlobalOptions& global) {
                        return show_status(session, global, *lists_drives);
                      })
        .add_flag("--drives", *lists_drives, "List every drive");
  }
  add_admin_command(command_line, "target list", "List the targets", list_targets);

  auto timeout = std::make_shared<std::optional<Duration>>();
  CLI::App& wait = add_admin_command(command_line, "cluster wait", "Wait until every copy is in sync",
                                     [timeout](AdminSession& session, const GlobalOptions& global) -> Status {
                                       TWINBLOCK_RETURN_IF_ERROR(wait_until_healthy(session, *timeout));
                                       global.is_json ? print_json({{"health", "ok"}})
                                                      : print_message(global, "health: ok");
                                       return {};
                                     });
  add_timeout_option(wait, *timeout);
});

}  // namespace
}  // namespace twinblock
