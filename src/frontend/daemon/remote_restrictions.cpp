#include "frontend/daemon/remote_restrictions.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include "base/checksum.h"
#include "base/files.h"
#include "frontend/daemon/nbd_names.h"
#include "frontend/daemon/saved_state.h"

namespace twinblock {
namespace {

std::filesystem::path get_persistent_directory() {
  if (const char* directory = std::getenv("TWINBLOCK_PERSISTENT_DIRECTORY")) return directory;
  const char* home_directory = std::getenv("HOME");
  if (geteuid() == 0 || home_directory == nullptr) return "/var/lib/twinblock-node";
  return std::filesystem::path(home_directory) / ".local/state/twinblock";
}

// A power loss interrupts the clients of each running export.
RemoteRestrictions::Table list_remote_restrictions(const pb::DaemonState& state) {
  NbdNames names;
  names.restore_state(state);
  for (const pb::ExportRecord& record : state.exports()) {
    if (record.has_only_local_clients()) continue;
    const bool allows_writes = record.mode() == pb::ATTACHMENT_MODE_READ_ONLY && record.failure().empty();
    using enum NbdNames::Successor;
    names.restrict_selected_names(record, allows_writes ? kSameVolume : kSameVolumeReadOnly);
  }
  pb::DaemonState restricted_state;
  names.save_state(restricted_state);
  RemoteRestrictions::Table restrictions;
  for (const auto& [name, restriction] : restricted_state.nbd_name_restrictions()) {
    if (!restriction.has_only_local_clients())
      restrictions[name] = {restriction.volume_uuid(), restriction.allows_writes()};
  }
  return restrictions;
}

Status write_restrictions(const std::filesystem::path& path, const RemoteRestrictions::Table& restrictions) {
  // If a power loss undoes the removal, an export only gets a new name.
  if (restrictions.empty()) {
    unlink(path.c_str());
    return {};
  }
  pb::DaemonState state;
  state.set_format_version(kDaemonStateVersion);
  state.set_boot_id(read_boot_id());
  for (const auto& [name, fields] : restrictions) {
    pb::NbdNameRestriction& restriction = (*state.mutable_nbd_name_restrictions())[name];
    restriction.set_volume_uuid(fields.first);
    restriction.set_allows_writes(fields.second);
  }
  TWINBLOCK_RETURN_IF_ERROR(create_private_directory(path.parent_path()));
  TWINBLOCK_RETURN_IF_ERROR(sync_parent_directory(path.parent_path()));
  return write_file(path, state.SerializeAsString());
}

}  // namespace

RemoteRestrictions::RemoteRestrictions(const std::filesystem::path& nbd_socket_path) {
  const std::string path = std::filesystem::absolute(nbd_socket_path).lexically_normal();
  path_ = get_persistent_directory() /
          fmt::format("{}-{:08x}.state", nbd_socket_path.filename().string(), compute_crc32c(to_bytes(path)));
}

Status RemoteRestrictions::load_restrictions(pb::DaemonState& state) const {
  if (!is_existing_path(path_)) return {};
  const Result<pb::DaemonState> saved_state = read_state_file(path_);
  if (!saved_state.is_ok()) return saved_state.get_status();
  if (!has_rebooted_since(*saved_state)) return {};
  // A state directory that has outlasted the reboot has at least as much.
  state.mutable_nbd_name_restrictions()->insert(saved_state->nbd_name_restrictions().begin(),
                                                saved_state->nbd_name_restrictions().end());
  return {};
}

void RemoteRestrictions::save_restrictions(const pb::DaemonState& state) {
  RemoteRestrictions::Table restrictions = list_remote_restrictions(state);
  if (restrictions == saved_restrictions_) return;
  const Status status = write_restrictions(path_, restrictions);
  if (status.is_ok()) {
    saved_restrictions_ = std::move(restrictions);
  } else if (!std::exchange(has_logged_failure_, true)) {
    spdlog::warn("{}; after a reboot, stop the relayed NBD clients before this daemon starts", status);
  }
}

}  // namespace twinblock
