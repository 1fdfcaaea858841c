// The audit entries of what nodes do to volumes. An entry precedes the commit of its change, and no reply
// waits for it, so a blocked audit log delays no attach and no failover.
#pragma once

#include <optional>
#include <span>

#include "manager/state/cluster_state.h"

namespace twinblock::manager {

// Call before the request fences `fenced_attachments` and adds its own. Yields no event if `node` has had the
// volume before, and fences only its own attachments.
std::optional<pb::AccessEvent> describe_attach(const Volume& volume, const Node& node,
                                               std::span<const Attachment* const> fenced_attachments);
void audit_attach(const ClusterState& state, pb::AccessEvent event, const Attachment& attachment);

// Call after a reservation command of `sender`. It has an entry if it has removed another node's
// registration.
void audit_reservation_change(const ClusterState& state, const Attachment& sender, const PeerIdentity& peer,
                              const pb::Reservation& previous);

}  // namespace twinblock::manager
