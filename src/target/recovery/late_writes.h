// E6: the target's steps for a former replica that may have the only copy of a write. The manager's
// groups/late_writes.h has the rule.
#pragma once

#include "protocol/target_control.pb.h"
#include "target/recovery/replica_repair.h"

namespace twinblock {

// For an in_sync replica. Removes the ranges of which it has at least the version in every block.
Task<> remove_known_writes(ReplicaContext& context, pb::Handover& comparison);

// In place of hide_unsettled_blocks(), for a rejoin that may have Replica.restored_writes.
Task<> hide_unrestored_blocks(ReplicaContext& context);
// Completes once every replica has those writes, or higher versions.
Task<> repair_restored_writes(ReplicaContext& context, ReplicaRepair& repair);

}  // namespace twinblock
