// F3: a client behind a relay outlives a reboot, which empties a state directory in /run. So the daemon keeps
// a second, persistent file with the restrictions of NBD names that such clients would need after a power
// loss. It exists only while there are any, and is read only after a reboot.
#pragma once

#include <filesystem>
#include <map>
#include <optional>

#include "base/status.h"
#include "protocol/frontend.pb.h"

namespace twinblock {

// As pb::NbdNameRestriction.
struct NameRestriction {
  std::string volume_uuid;
  bool allows_writes = false;
  bool has_only_local_clients = false;
  bool is_adopted = false;
  std::string boot_id;
  uint64_t boot_time_ticks = 0;

  bool operator==(const NameRestriction&) const = default;
};
using RestrictionTable = std::map<std::string, NameRestriction>;

enum class ClientScope : uint8_t { kRemote, kAll };

// Those of `state`, and those that an interruption of the clients of its exports would add.
RestrictionTable list_crash_restrictions(const pb::DaemonState& state, ClientScope scope);
pb::DaemonState encode_restrictions(const RestrictionTable& restrictions);
void remove_local_restrictions(pb::DaemonState& state);
uint32_t compute_socket_checksum(const std::filesystem::path& nbd_socket_path);

class RemoteRestrictions {
 public:
  // The file is in $TWINBLOCK_PERSISTENT_DIRECTORY; else in /var/lib/twinblock-node for root, and in
  // ~/.local/state/twinblock for others.
  explicit RemoteRestrictions(const std::filesystem::path& nbd_socket_path);

  // Adds those of an earlier boot to `state`.
  Status load_restrictions(pb::DaemonState& state) const;
  // Writes the file only if it changes. A machine may have no writable disk, so a failure is only logged.
  void save_restrictions(const pb::DaemonState& state);
  bool is_saved() const { return saved_restrictions_.has_value(); }

 private:
  std::filesystem::path path_;
  std::optional<RestrictionTable> saved_restrictions_;
  bool has_logged_failure_ = false;
};

}  // namespace twinblock
