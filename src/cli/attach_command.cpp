// The commands that talk to the compute node's daemon.
#include <thread>

#include "cli/export_options.h"
#include "cli/output.h"
#include "frontend/daemon/control_socket.h"
#include "frontend/daemon/saved_state.h"
#include "text/address.h"
#include "text/size.h"

namespace twinblock {
namespace {

constexpr Duration kRestartTimeout = 120s;
// Indexed by pb::AttachmentMode and by pb::Frontend.
const std::vector<std::string> kModeNames{"exclusive", "shared", "read-only"};
const std::vector<std::string> kFrontendNames{"nbd", "nvme-tcp", "ublk", "nbd-device"};

struct DaemonCommandOptions {
  std::string state_directory = get_default_state_directory();
  std::string volume_name;
  ExportOptions export_options;
  bool force = false;
};

int find_index(const std::vector<std::string>& names, const std::string& name) {
  return static_cast<int>(std::ranges::find(names, name) - names.begin());
}

// One line for each front end: what an application opens, or the command that creates the device.
std::vector<std::string> format_endpoints(const pb::ExportDescription& description) {
  std::vector<std::string> endpoints;
  if (!description.device_path().empty()) endpoints.push_back(description.device_path());
  if (!description.nbd_socket_path().empty()) {
    endpoints.push_back(
        fmt::format("nbd+unix:///{}?socket={}", description.volume_name(), description.nbd_socket_path()));
  }
  if (const Result<HostAndPort> address = parse_address(description.nvme_address()); address.is_ok()) {
    endpoints.push_back(
        fmt::format("nvme connect --transport tcp --traddr {} --trsvcid {} --nqn {} --hostnqn {}",
                    address->host, address->port, description.subsystem_nqn(), description.host_nqn()));
  }
  return endpoints;
}

nlohmann::ordered_json to_json(const pb::ExportDescription& description) {
  nlohmann::ordered_json value{{"volume", description.volume_name()},
                               {"mode", kModeNames.at(description.mode())},
                               {"size_bytes", description.size_bytes()},
                               {"state", description.failure().empty() ? "ok" : "failed"}};
  const std::pair<const char*, const std::string&> optional_fields[] = {
      {"failure", description.failure()},
      {"device", description.device_path()},
      {"nbd_socket", description.nbd_socket_path()},
      {"nvme_address", description.nvme_address()},
      {"subsystem_nqn", description.subsystem_nqn()},
      {"host_nqn", description.host_nqn()}};
  for (const auto& [name, text] : optional_fields) {
    if (!text.empty()) value[name] = text;
  }
  return value;
}

void print_exports(const GlobalOptions& global, const pb::DaemonReply& reply) {
  nlohmann::ordered_json exports = nlohmann::ordered_json::array();
  std::vector<std::vector<std::string>> rows{{"VOLUME", "MODE", "SIZE", "STATE", "ENDPOINT"}};
  for (const pb::ExportDescription& description : reply.exports()) {
    exports.push_back(to_json(description));
    const bool has_failed = !description.failure().empty();
    for (const std::string& detail :
         has_failed ? std::vector{description.failure()} : format_endpoints(description)) {
      rows.push_back({description.volume_name(), kModeNames.at(description.mode()),
                      format_size(description.size_bytes()), has_failed ? "failed" : "ok", detail});
    }
  }
  if (global.is_json) {
    print_json({{"node", reply.node_name()}, {"exports", exports}});
  } else {
    print_table(rows);
  }
}

Result<pb::DaemonReply> list_exports(const DaemonCommandOptions& options) {
  pb::DaemonRequest request;
  request.set_list(true);
  return call_daemon(options.state_directory, request);
}

Status run_attach(const GlobalOptions& global, const DaemonCommandOptions& options) {
  pb::DaemonRequest request;
  *request.mutable_attach() = make_attach_request(options.volume_name, options.export_options);
  const Result<pb::DaemonReply> reply = call_daemon(options.state_directory, request);
  if (!reply.is_ok()) return reply.get_status();
  for (const pb::ExportDescription& description : reply->exports()) {
    if (global.is_json) {
      print_json(to_json(description));
    } else {
      for (const std::string& endpoint : format_endpoints(description)) fmt::print("{}\n", endpoint);
    }
  }
  return {};
}

Status run_detach(const GlobalOptions& global, const DaemonCommandOptions& options) {
  pb::DaemonRequest request;
  request.mutable_detach()->set_volume_name(options.volume_name);
  request.mutable_detach()->set_force(options.force);
  TWINBLOCK_RETURN_IF_ERROR(call_daemon(options.state_directory, request).get_status());
  if (global.is_json) print_json({{"volume", options.volume_name}, {"state", "detached"}});
  return {};
}

Status run_status(const GlobalOptions& global, const DaemonCommandOptions& options) {
  const Result<pb::DaemonReply> reply = list_exports(options);
  if (reply.is_ok()) print_exports(global, *reply);
  return reply.get_status();
}

Status run_restart(const GlobalOptions& global, const DaemonCommandOptions& options) {
  pb::DaemonRequest request;
  request.set_restart(true);
  TWINBLOCK_RETURN_IF_ERROR(call_daemon(options.state_directory, request).get_status());
  const TimePoint deadline = std::chrono::steady_clock::now() + kRestartTimeout;
  while (list_exports(options).get_code() == ErrorCode::kUnavailable) {
    if (std::chrono::steady_clock::now() > deadline) {
      return make_error(ErrorCode::kTimeout,
                        "the daemon has not answered for {} s since its restart; see its log",
                        kRestartTimeout / 1s);
    }
    std::this_thread::sleep_for(20ms);
  }
  return run_status(global, options);
}

const CommandRegistration kRegistration([](CommandLine& command_line) {
  auto options = std::make_shared<DaemonCommandOptions>();
  const auto add_command = [&](const std::string& path, const std::string& description,
                               auto run) -> CLI::App& {
    CLI::App& command = command_line.add_command(
        path, description, [options, run](const GlobalOptions& global) { return run(global, *options); });
    command.add_option("--state-directory", options->state_directory, "The state directory of the daemon")
        ->capture_default_str();
    return command;
  };
  CLI::App& attach = add_command(
      "attach", "Export a volume through this node's daemon, and print its device or address", run_attach);
  CLI::App& detach = add_command("detach", "Remove an export from this node's daemon", run_detach);
  for (CLI::App* command : {&attach, &detach}) {
    command->add_option("volume", options->volume_name, "Volume name")
        ->required()
        ->check(make_name_validator("volume name"));
  }
  add_export_options(attach, options->export_options);
  detach.add_flag("--force", options->force, "Also if the device is mounted, whose IO then fails");
  command_line.get_group("daemon").description("Inspect or restart this node's daemon");
  add_command("daemon status", "List the exports of this node's daemon", run_status);
  add_command("daemon restart", "Restart the daemon from its executable file, without an IO error",
              run_restart);
});

}  // namespace

void add_export_options(CLI::App& command, ExportOptions& options) {
  command.add_option("--mode", options.mode_name, "Attachment mode")
      ->check(CLI::IsMember(kModeNames))
      ->capture_default_str();
  command.add_flag("--preempt", options.preempt, "Fence conflicting attachments at once");
  command
      .add_option(
          "--frontend", options.frontend_names,
          "Comma-separated front ends. Default: serve's --frontend, or its --nbd and --nvme-tcp; else the "
          "first available of ublk, nbd-device and nbd")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->check(CLI::IsMember(kFrontendNames));
}

pb::DaemonAttachRequest make_attach_request(const std::string& volume_name, const ExportOptions& options) {
  pb::DaemonAttachRequest request;
  request.set_volume_name(volume_name);
  request.set_mode(static_cast<pb::AttachmentMode>(find_index(kModeNames, options.mode_name)));
  request.set_preempt(options.preempt);
  for (const std::string& name : options.frontend_names) {
    request.add_frontends(static_cast<pb::Frontend>(find_index(kFrontendNames, name)));
  }
  return request;
}

}  // namespace twinblock
