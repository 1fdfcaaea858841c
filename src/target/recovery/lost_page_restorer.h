// R10: replaces the lost marks of a damaged map page with its blocks, once that page is readable again.
#pragma once

#include <functional>

#include "target/recovery/replica_repair.h"

namespace twinblock {

// Runs for as long as the store keeps such a page. It skips a volume while `has_earlier_writer` holds: a mark
// refuses a write with a token from before it, but the restored block would supersede that write.
Task<> restore_lost_blocks(ReplicaContext& context, ReplicaRepair& repair,
                           std::function<bool(VolumeId)> has_earlier_writer);

}  // namespace twinblock
