#pragma once

#include "manager/commands/leader_components.h"

namespace twinblock::manager {

Result<pb::AdminReply> revoke_credential(const LeaderComponents& leader, const PeerIdentity& peer,
                                         uint64_t serial);
// Waits until each shard that may serve IO has stored `revision`, which includes the revocation.
Task<Status> wait_for_revocation(const LeaderComponents& leader, const pb::AdminRequest& request,
                                 uint64_t revision, pb::AdminReply& reply);

}  // namespace twinblock::manager
