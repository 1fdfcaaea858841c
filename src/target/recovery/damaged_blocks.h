// R4 and R7: what a replica does about a block whose version is known but whose data is damaged.
//
// The version stays on record, on every replica that cannot prove its write unacknowledged, so a replica that
// lacks it is always such a proof. It orders below an intact copy, which therefore repairs it at any time.
#pragma once

#include "target/recovery/replica_context.h"

namespace twinblock {

// For a copy or merge that finds one block damaged on its source. Stores an intact copy from elsewhere, or
// else the version without data. An error asks for a retry.
Task<Status> copy_damaged_block(ReplicaContext& context, int source_index, BlockRange block);

// Repairs the torn blocks of this replica, or rolls them back if they were never acknowledged or the epoch
// accepts them. The others stay torn. An error asks for a retry.
Task<Status> resolve_torn_blocks(ReplicaContext& context);

// Whether `block` is damaged here without previous content, and its write was neither acknowledged nor read.
Task<bool> is_damaged_half_write(ReplicaContext& context, BlockRange block);

}  // namespace twinblock
