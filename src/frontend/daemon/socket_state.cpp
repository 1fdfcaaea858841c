#include "frontend/daemon/socket_state.h"

#include <sys/stat.h>

#include "frontend/daemon/saved_state.h"

namespace twinblock {
namespace {

void discard_replaced_exports(const DaemonOptions& options, const DaemonPlatform& platform,
                              pb::DaemonState& state) {
  if (state.is_drained()) return;
  if (!platform.has_socket_file(options.nbd_socket_path) || state.node_name() != options.node_name)
    state.Clear();
  const auto is_replaced = [&](const pb::ExportRecord& record) {
    return std::ranges::none_of(options.initial_exports, [&](const pb::DaemonAttachRequest& request) {
      return request.volume_name() == record.volume_name() && request.mode() == record.mode();
    });
  };
  auto& records = *state.mutable_exports();
  records.erase(std::remove_if(records.begin(), records.end(), is_replaced), records.end());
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

Status select_resumed_state(const DaemonOptions& options, const DaemonPlatform& platform,
                            pb::DaemonState& state) {
  if (!options.has_control_socket && !options.nbd_socket_path.empty())
    discard_replaced_exports(options, platform, state);
  if (state.exports().empty() || state.node_name() == options.node_name) return {};
  return make_error(ErrorCode::kInvalidArgument, "the state directory {} has exports of node {}, not of {}",
                    options.state_directory.string(), state.node_name(), options.node_name);
}

void remove_socket_state_directory(const std::filesystem::path& state_directory) {
  const Result<pb::DaemonState> state = load_previous_state(state_directory);
  std::error_code ignored_error;
  if (state.is_ok() && state->exports().empty()) std::filesystem::remove_all(state_directory, ignored_error);
}

}  // namespace twinblock
