#include "frontend/daemon/socket_state.h"

#include <sys/stat.h>

#include "base/simulation_hooks.h"
#include "frontend/daemon/saved_state.h"
#include "frontend/daemon/write_record_file.h"

namespace twinblock {
namespace {

// Returns why the clients of the existing socket file are not those of a daemon with `options`.
std::optional<std::string> find_socket_conflict(const DaemonOptions& options, const pb::DaemonState& state,
                                                uint64_t socket_id) {
  if (state.nbd_socket_id() != 0 && state.nbd_socket_id() != socket_id)
    return "created it after this state was saved";
  const bool is_named_by_state =
      options.has_control_socket
          ? state.nbd_socket_path() == std::filesystem::absolute(get_nbd_socket_path(options))
          : !state.nbd_socket_path().empty();
  if (!options.nbd_socket_path.empty() && !is_named_by_state && state.format_version() != 1) {
    return fmt::format("did not keep its state in {}", options.state_directory.string());
  }
  for (const pb::ExportRecord& record : state.exports()) {
    if (!options.has_control_socket && state.node_name() != options.node_name) {
      return fmt::format("ran as node {}", state.node_name());
    }
    if (is_no_longer_requested(options, record)) return fmt::format("served volume {}", record.volume_name());
  }
  return std::nullopt;
}

}  // namespace

Result<std::filesystem::path> create_socket_state_directory(const std::string& socket_path) {
  const std::string path = socket_path + ".state";
  struct stat status{};
  if ((mkdir(path.c_str(), S_IRWXU) != 0 && errno != EEXIST) || lstat(path.c_str(), &status) != 0) {
    return make_system_error(errno, "cannot create directory " + path);
  }
  // The socket may be in /tmp.
  if (!S_ISDIR(status.st_mode) || status.st_uid != geteuid()) {
    return make_error(ErrorCode::kInvalidArgument, "{} is not a directory of user id {}", path, geteuid());
  }
  return std::filesystem::path(path);
}

Status select_resumed_state(const DaemonOptions& options, DaemonPlatform& platform, pb::DaemonState& state) {
  const std::string socket_path = get_nbd_socket_path(options);
  if (!state.is_drained() && !platform.has_socket_file(socket_path)) {
    // The path is empty if the last daemon removed the file itself, which lifts no restriction.
    if (!state.nbd_socket_path().empty()) state.clear_nbd_name_restrictions();
    state.clear_nbd_socket_path();
    for (pb::ExportRecord& record : *state.mutable_exports()) record.clear_nbd_export_name();
    if (!options.has_control_socket) {
      for (const pb::ExportRecord& record : state.exports()) platform.remove_write_records(record);
      const auto restrictions = state.nbd_name_restrictions();
      state.Clear();
      *state.mutable_nbd_name_restrictions() = restrictions;
    }
  } else if (!state.is_drained() && is_rule_enabled(ProtocolRule::kF3SocketOwner)) {
    if (const std::optional<std::string> conflict =
            find_socket_conflict(options, state, platform.get_socket_file_id(socket_path))) {
      return make_error(
          ErrorCode::kBusy,
          "the socket {0} belongs to a process that {1}. If that process has ended, its NBD clients "
          "may reconnect: stop them, remove {0}, and start again",
          socket_path, *conflict);
    }
  }
  if (state.exports().empty() || state.node_name() == options.node_name) return {};
  return make_error(ErrorCode::kInvalidArgument, "the state directory {} has exports of node {}, not of {}",
                    options.state_directory.string(), state.node_name(), options.node_name);
}

void remove_socket_state_directory(const std::filesystem::path& state_directory) {
  const Result<pb::DaemonState> state = load_previous_state(state_directory);
  std::error_code ignored_error;
  if (!state.is_ok() || !state->exports().empty() || !state->nbd_socket_path().empty() ||
      !state->nbd_name_restrictions().empty()) {
    return;
  }
  for (const auto& file : std::filesystem::directory_iterator(state_directory, ignored_error)) {
    if (file.path().extension() == kWriteRecordExtension) return;
  }
  std::filesystem::remove_all(state_directory, ignored_error);
}

}  // namespace twinblock
