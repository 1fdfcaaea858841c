// The commands that talk to the compute node's daemon.
#include <poll.h>

#include <random>
#include <thread>

#include "base/random.h"
#include "frontend/daemon/control_socket.h"
#include "frontend/daemon/saved_state.h"
#include "tools/cli/export_options.h"
#include "tools/cli/export_output.h"
#include "tools/cli/output.h"

namespace twinblock {
namespace {

constexpr Duration kRestartTimeout = 120s;
constexpr Duration kMinAttachRetryDelay = 1s;
constexpr Duration kMaxAttachRetryDelay = 4s;

struct DaemonCommandOptions {
  std::string state_directory = get_default_state_directory();
  std::string volume_name;
  ExportOptions export_options;
  bool force = false;
  bool should_wait = false;
};

Result<pb::DaemonReply> list_exports(const DaemonCommandOptions& options) {
  pb::DaemonRequest request;
  request.set_list(true);
  return call_daemon(options.state_directory, request);
}

bool is_transient_error(ErrorCode code) {
  return code == ErrorCode::kTimeout || code == ErrorCode::kUnavailable || code == ErrorCode::kNotLeader;
}

Result<pb::DaemonReply> find_export(const DaemonCommandOptions& options,
                                    const pb::DaemonAttachRequest& request) {
  Result<pb::DaemonReply> reply = list_exports(options);
  if (!reply.is_ok()) return reply;
  for (const pb::ExportDescription& description : std::exchange(*reply->mutable_exports(), {})) {
    if (description.volume_name() == request.volume_name() && description.mode() == request.mode())
      *reply->add_exports() = description;
  }
  // Its device may not exist yet, and its start may fail.
  if (std::ranges::any_of(reply->exports(), &pb::ExportDescription::is_resuming))
    return make_error(ErrorCode::kUnavailable, "the export of volume {} is resuming", request.volume_name());
  if (!reply->exports().empty()) return reply;
  return make_error(ErrorCode::kAlreadyExists, "volume {} is already attached in another mode",
                    request.volume_name());
}

Status run_attach(const GlobalOptions& global, const DaemonCommandOptions& options) {
  pb::DaemonRequest request;
  *request.mutable_attach() = make_attach_request(options.volume_name, options.export_options);
  request.mutable_attach()->set_requires_available_volume(options.should_wait);
  Result<pb::DaemonReply> reply = call_daemon(options.state_directory, request);
  std::string last_message;
  Random random(std::random_device{}());
  for (Duration delay = kMinAttachRetryDelay; options.should_wait && is_transient_error(reply.get_code());
       delay = std::min(2 * delay, kMaxAttachRetryDelay)) {
    const std::string message(reply.get_status().get_message());
    if (std::exchange(last_message, message) != message) fmt::print(stderr, "{}; retrying\n", message);
    std::this_thread::sleep_for(random.add_jitter(delay));
    reply = call_daemon(options.state_directory, request);
    // The daemon may have crashed before its reply, and its successor resumed the export.
    if (reply.get_code() == ErrorCode::kAlreadyExists) reply = find_export(options, request.attach());
  }
  if (!reply.is_ok()) return reply.get_status();
  const uint32_t io_timeout_ms = request.attach().io_timeout_ms();
  if (io_timeout_ms != 0 &&
      std::ranges::count(reply->exports(), io_timeout_ms, &pb::ExportDescription::io_timeout_ms) == 0) {
    return make_error(
        ErrorCode::kUnsupportedVersion,
        "volume {} is attached, but without the requested --io-timeout. If the daemon runs an earlier "
        "release, run `twinblock daemon restart`. Then detach the volume and attach it again",
        options.volume_name);
  }
  print_endpoints(global, *reply);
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

Status run_daemon_restart(const GlobalOptions& global, const DaemonCommandOptions& options) {
  pb::DaemonRequest request;
  request.set_restart(true);
  FileDescriptor daemon_process;  // A restart keeps the process.
  TWINBLOCK_RETURN_IF_ERROR(call_daemon(options.state_directory, request, &daemon_process).get_status());
  const TimePoint deadline = std::chrono::steady_clock::now() + kRestartTimeout;
  while (list_exports(options).get_code() == ErrorCode::kUnavailable) {
    if (std::chrono::steady_clock::now() > deadline) {
      return make_error(ErrorCode::kTimeout,
                        "the daemon has not answered for {} s since its restart; see its log",
                        kRestartTimeout / 1s);
    }
    if (pollfd exit_event{.fd = daemon_process.get(), .events = POLLIN}; poll(&exit_event, 1, 20) > 0)
      return {ErrorCode::kUnavailable, "the daemon has exited instead of restarting; see its log"};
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
        ->check(make_name_validator("volume"));
  }
  add_export_options(attach, options->export_options);
  attach.add_flag("--wait", options->should_wait,
                  "Retry for as long as the daemon, the cluster or a part of the volume is unavailable");
  detach.add_flag("--force", options->force, "Also if the device is mounted, whose IO then fails");
  command_line.get_group("daemon").description("Inspect or restart this node's daemon");
  add_command("daemon status", "List the exports of this node's daemon", run_status);
  add_command("daemon restart", "Restart the daemon from its executable file, without an IO error",
              run_daemon_restart);
});

}  // namespace

}  // namespace twinblock
