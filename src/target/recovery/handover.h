// R9: an evicted replica cannot tell whether its unsettled versions were acknowledged or dropped. Once its
// successor holds those versions or higher ones, the two together prove every block (R5).
#pragma once

#include "protocol/target_control.pb.h"
#include "target/recovery/replica_context.h"

namespace twinblock {

// Whether each block of `range` has `version` or a higher one, and is neither suspect nor damaged.
Task<bool> has_version(ReplicaContext& context, BlockRange range, Version version);

// For the successor. Copies the blocks of `handover`, and returns whether it then has at least their
// versions, and no suspect block.
Task<bool> copy_unsettled_blocks(ReplicaContext& context, const pb::Handover& handover);

}  // namespace twinblock
