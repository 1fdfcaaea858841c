#pragma once

#include "manager/outbox.h"

namespace twinblock::manager {

// Adds the revocations that a shard has stored and that a metadata recovery has missed. Without a recovery
// the leader's list is complete, so a target cannot revoke anything.
void adopt_revocations(ClusterState& state, Outbox& outbox, const Shard& shard,
                       const pb::CredentialRevocations& revocations);

}  // namespace twinblock::manager
