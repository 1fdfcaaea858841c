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

class RemoteRestrictions {
 public:
  // The volume's UUID and whether writes are allowed, by name.
  using Table = std::map<std::string, std::pair<std::string, bool>>;

  // The file is in $TWINBLOCK_PERSISTENT_DIRECTORY; else in /var/lib/twinblock-node for root, and in
  // ~/.local/state/twinblock for others.
  explicit RemoteRestrictions(const std::filesystem::path& nbd_socket_path);

  // Adds those of an earlier boot to `state`.
  Status load_restrictions(pb::DaemonState& state) const;
  // Writes the file only if it changes. A machine may have no writable disk, so a failure is only logged.
  void save_restrictions(const pb::DaemonState& state);

 private:
  std::filesystem::path path_;
  std::optional<Table> saved_restrictions_;
  bool has_logged_failure_ = false;
};

}  // namespace twinblock
