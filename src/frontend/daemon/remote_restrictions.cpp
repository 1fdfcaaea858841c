#include "frontend/daemon/remote_restrictions.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include "base/checksum.h"
#include "base/files.h"
#include "base/persistent_directory.h"
#include "frontend/daemon/nbd_names.h"
#include "frontend/daemon/saved_state.h"

namespace twinblock {
namespace {

Status write_restrictions(const std::filesystem::path& path, const RestrictionTable& restrictions) {
  // If a power loss undoes the removal, an export only gets a new name.
  if (restrictions.empty()) {
    unlink(path.c_str());
    return {};
  }
  pb::DaemonState state = encode_restrictions(restrictions);
  state.set_boot_id(read_boot_id());
  TWINBLOCK_RETURN_IF_ERROR(create_private_directory(path.parent_path()));
  TWINBLOCK_RETURN_IF_ERROR(sync_parent_directory(path.parent_path()));
  return write_file(path, state.SerializeAsString());
}

}  // namespace

RestrictionTable list_crash_restrictions(const pb::DaemonState& state, ClientScope scope) {
  NbdNames names;
  names.restore_state(state);
  for (pb::ExportRecord record : state.exports()) {
    if (scope == ClientScope::kRemote && record.has_only_local_clients()) continue;
    const bool allows_writes = record.mode() == pb::ATTACHMENT_MODE_READ_ONLY && record.failure().empty();
    using enum NbdNames::Successor;
    const NbdNames::Successor successor = allows_writes ? kSameVolume : kSameVolumeReadOnly;
    names.restrict_selected_names(record, successor);
    if (scope == ClientScope::kRemote || record.nbd_export_name().empty()) continue;
    // A client may select the empty name at any time, and its handshake waits for no manager.
    record.set_has_only_local_clients(true);
    names.restrict_name(NbdNames::kDefaultName, record, successor);
  }
  pb::DaemonState restricted_state;
  names.save_state(restricted_state);
  if (scope == ClientScope::kRemote) remove_local_restrictions(restricted_state);
  RestrictionTable restrictions;
  for (const auto& [name, fields] : restricted_state.nbd_name_restrictions())
    restrictions[name] = {fields.volume_uuid(), fields.allows_writes(), fields.has_only_local_clients(),
                          fields.is_adopted(),  fields.boot_id(),       fields.boot_time_ticks()};
  return restrictions;
}

pb::DaemonState encode_restrictions(const RestrictionTable& restrictions) {
  pb::DaemonState state;
  state.set_format_version(kDaemonStateVersion);
  for (const auto& [name, fields] : restrictions) {
    pb::NbdNameRestriction& restriction = (*state.mutable_nbd_name_restrictions())[name];
    restriction.set_volume_uuid(fields.volume_uuid);
    restriction.set_allows_writes(fields.allows_writes);
    restriction.set_has_only_local_clients(fields.has_only_local_clients);
    restriction.set_is_adopted(fields.is_adopted);
    restriction.set_boot_id(fields.boot_id);
    restriction.set_boot_time_ticks(fields.boot_time_ticks);
  }
  return state;
}

void remove_local_restrictions(pb::DaemonState& state) {
  auto& restrictions = *state.mutable_nbd_name_restrictions();
  for (auto entry = restrictions.begin(); entry != restrictions.end();)
    entry = entry->second.has_only_local_clients() ? restrictions.erase(entry) : std::next(entry);
}

uint32_t compute_socket_checksum(const std::filesystem::path& nbd_socket_path) {
  return compute_crc32c(to_bytes(std::filesystem::absolute(nbd_socket_path).lexically_normal().string()));
}

RemoteRestrictions::RemoteRestrictions(const std::filesystem::path& nbd_socket_path)
    : path_(get_persistent_directory() / fmt::format("{}-{:08x}.state", nbd_socket_path.filename().string(),
                                                     compute_socket_checksum(nbd_socket_path))) {}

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
  RestrictionTable restrictions = list_crash_restrictions(state, ClientScope::kRemote);
  if (restrictions == saved_restrictions_) return;
  const Status status = write_restrictions(path_, restrictions);
  saved_restrictions_ = status.is_ok() ? std::optional(std::move(restrictions)) : std::nullopt;
  if (!status.is_ok() && !std::exchange(has_logged_failure_, true))
    spdlog::warn("{}; the first write of a relayed NBD client will wait for a manager", status);
}

}  // namespace twinblock
