#include "frontend/daemon/socket_state.h"

#include <sys/stat.h>

#include "base/simulation_hooks.h"
#include "frontend/daemon/saved_state.h"
#include "frontend/daemon/write_record_file.h"

namespace twinblock {
namespace {

std::optional<std::string> find_export_conflict(const DaemonOptions& options, const pb::DaemonState& state) {
  for (const pb::ExportRecord& record : state.exports()) {
    if (!options.has_control_socket && state.node_name() != options.node_name) {
      return fmt::format("ran as node {}", state.node_name());
    }
    if (is_no_longer_requested(options, record)) return fmt::format("served volume {}", record.volume_name());
  }
  return std::nullopt;
}

// Returns why the clients of the existing socket file are not those of a daemon with `options`.
std::optional<std::string> find_socket_conflict(const DaemonOptions& options, const pb::DaemonState& state,
                                                uint64_t socket_id) {
  if (state.nbd_socket_id() != 0 && state.nbd_socket_id() != socket_id)
    return "created it after this state was saved";
  const bool is_named_by_state =
      options.has_control_socket
          ? state.nbd_socket_path() == std::filesystem::absolute(get_nbd_socket_path(options))
          : !state.nbd_socket_path().empty();
  if (!options.nbd_socket_path.empty() && !is_named_by_state) {
    return fmt::format("did not keep its state in {}", options.state_directory.string());
  }
  return find_export_conflict(options, state);
}

Status make_socket_error(const std::string& socket_path, std::string_view conflict) {
  return make_error(
      ErrorCode::kBusy,
      "the socket {0} belongs to a process that {1}. If that process has ended, its NBD clients "
      "may reconnect: stop them, remove {0}, and start again with --forget-nbd-clients",
      socket_path, conflict);
}

Status check_socket_owner(const DaemonOptions& options, const DaemonPlatform& platform,
                          const pb::DaemonState& state) {
  const std::string socket_path = get_nbd_socket_path(options);
  const uint64_t socket_id = platform.get_socket_file_id(socket_path);
  if (const auto conflict = socket_id == 0 ? std::nullopt : find_socket_conflict(options, state, socket_id))
    return make_socket_error(socket_path, *conflict);
  // The state has one socket path, so the first socket would belong to no daemon.
  const bool has_names =
      !state.nbd_name_restrictions().empty() ||
      !std::ranges::all_of(state.exports(), &std::string::empty, &pb::ExportRecord::nbd_export_name);
  const uint64_t saved_socket_id = platform.get_socket_file_id(state.nbd_socket_path());
  if (!has_names || saved_socket_id == 0 || saved_socket_id == socket_id) return {};
  return make_socket_error(state.nbd_socket_path(), fmt::format("kept its state in {}, with another --nbd",
                                                                options.state_directory.string()));
}

// Without the operator's statement, it removes only those that a reboot has ended.
void remove_nbd_clients(const DaemonOptions& options, DaemonPlatform& platform, pb::DaemonState& state) {
  if (options.forgets_nbd_clients) state.clear_nbd_name_restrictions();
  remove_local_restrictions(state);
  for (pb::ExportRecord& record : *state.mutable_exports()) {
    if (!options.forgets_nbd_clients && !record.has_only_local_clients()) continue;
    record.clear_nbd_export_name();
    record.clear_nbd_client_loss();
    record.clear_was_selected_as_default();
    record.clear_keeps_default_name();
    record.clear_has_refused_late_resend();
    if (!options.has_control_socket) platform.remove_write_records(record);
  }
}

// Releases 1.1.0 and 1.2.0 did not record whether a relay has connected, so only the operator knows.
void mark_declared_clients_local(const DaemonOptions& options, pb::DaemonState& state) {
  if (options.nbd_peer_policy != NbdPeerPolicy::kDirect ||
      state.format_version() >= kFirstVersionWithLocalClients)
    return;
  for (auto& [name, restriction] : *state.mutable_nbd_name_restrictions())
    restriction.set_has_only_local_clients(true);
  for (pb::ExportRecord& record : *state.mutable_exports())
    record.set_has_only_local_clients(record.nvme_host_ids().empty());
}

// Connections are not saved, so a crash may have interrupted a client of any export.
void mark_nbd_clients_interrupted(pb::DaemonState& state) {
  if (state.nbd_socket_path().empty()) return;
  for (pb::ExportRecord& record : *state.mutable_exports()) {
    if (!record.nbd_export_name().empty()) record.set_nbd_client_loss(pb::NBD_CLIENT_LOSS_INTERRUPTED);
  }
}

// Leaves the restrictions of their names.
void remove_exports(pb::DaemonState& state) {
  NbdNames names;
  names.restore_state(state);
  for (const pb::ExportRecord& record : state.exports()) {
    if (record.nbd_client_loss() != pb::NBD_CLIENT_LOSS_NONE)
      names.restrict_selected_names(record, NbdNames::Successor::kSameVolumeReadOnly);
  }
  state.clear_exports();
  state.clear_nbd_name_restrictions();
  names.save_state(state);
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
  if (!state.is_drained()) {
    mark_declared_clients_local(options, state);
    if (is_rule_enabled(ProtocolRule::kF3SocketOwner))
      TWINBLOCK_RETURN_IF_ERROR(check_socket_owner(options, platform, state));
    if (!options.forgets_nbd_clients) TWINBLOCK_RETURN_IF_ERROR(platform.load_remote_restrictions(state));
    const bool are_clients_stopped =
        options.forgets_nbd_clients ||
        (platform.is_from_earlier_boot(state) && !state.nbd_socket_path().empty() &&
         !platform.has_socket_file(state.nbd_socket_path()));
    if (are_clients_stopped) remove_nbd_clients(options, platform, state);
    mark_nbd_clients_interrupted(state);
    // Without a socket path, the last process ended before any client could connect.
    if (!options.has_control_socket &&
        (are_clients_stopped || state.nbd_socket_path().empty() || find_export_conflict(options, state)))
      remove_exports(state);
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
