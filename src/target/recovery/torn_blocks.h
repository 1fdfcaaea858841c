// R7: decides the blocks of a last commit whose data fails its checksum.
#pragma once

#include "target/recovery/replica_context.h"

namespace twinblock {

// Repairs the torn blocks of this replica, or rolls them back if they were never acknowledged or the epoch
// accepts them. The others stay torn. An error asks for a retry.
Task<Status> resolve_torn_blocks(ReplicaContext& context);

}  // namespace twinblock
