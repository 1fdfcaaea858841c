// An operator's acceptance of unproven blocks (R12). Only the lock owner runs it, beside client IO.
//
// An accepted block takes the version (major of the state that it replaces, (epoch, 0)). That orders directly
// above that state, so it loses against every write that could have replaced the state, and no other content
// ever has that version (C2).
#pragma once

#include "protocol/target_control.pb.h"
#include "target/recovery/replica_repair.h"

namespace twinblock {

// Gives each lost block of the volume, and each whose unsettled write is damaged, the highest intact version
// that any replica has and that no fence is known to have dropped. `has_earlier_writer` tells whether an
// attachment of the volume may have a token of an earlier epoch.
Task<pb::AcceptanceResult> accept_unproven_blocks(ReplicaContext& context, ReplicaRepair& repair,
                                                  std::function<bool()> has_earlier_writer);

}  // namespace twinblock
