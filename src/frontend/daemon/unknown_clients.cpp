#include "frontend/daemon/unknown_clients.h"

namespace twinblock {

pb::NbdNameRestriction make_unknown_client_restriction(const DaemonPlatform& platform) {
  pb::NbdNameRestriction restriction;
  restriction.set_allows_writes(true);
  restriction.set_boot_id(platform.get_boot_id());
  restriction.set_boot_time_ticks(platform.get_start_ticks());
  return restriction;
}

bool may_be_unknown_client(const DaemonPlatform& platform, const pb::NbdNameRestriction& restriction,
                           const std::optional<PeerProcess>& peer) {
  // A relay or the kernel can have requests that are older than the process at the socket.
  if (!peer || (!peer->holds_all_requests() && peer->get_kind() != PeerKind::kDeclaredClient)) return true;
  if (restriction.boot_id() != platform.get_boot_id()) return false;
  const std::optional<uint64_t> start_ticks = read_process_start_ticks(peer->get_id());
  return !start_ticks || *start_ticks < restriction.boot_time_ticks();
}

}  // namespace twinblock
