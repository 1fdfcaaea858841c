// R3: the unacknowledged writes whose repair a full in_sync replica refuses. Their holders rejoin, which
// drops them (E5). They must do so in one epoch, or each would copy the writes from another.
#pragma once

#include <string>
#include <vector>

#include "target/recovery/replica_context.h"

namespace twinblock {

// Returns the drive UUIDs of the holders, which include this replica. `ranges` are those whose repair has
// failed with kNoSpace. The list is empty if a rejoin may not complete, or could hide an acknowledged write
// that has no other intact copy.
Task<std::vector<std::string>> list_holders_of_refused_writes(ReplicaContext& context,
                                                              std::vector<BlockRange> ranges);

}  // namespace twinblock
