// R5: what a replica does about blocks that no replica can prove current.
#pragma once

#include <vector>

#include "protocol/target_control.pb.h"
#include "target/recovery/replica_context.h"

namespace twinblock {

// Stores the highest version of each block that any replica of the salvage epoch holds, or marks the block as
// lost if an acknowledged write may be missing from all of them. Returns the lost ranges.
Task<std::vector<pb::LostRange>> salvage_group(ReplicaContext& context);
// R7: restores the torn blocks whose fault has ended, and lets the salvage read each damaged block again.
Task<Status> prepare_salvage_source(ReplicaContext& context);

// The unsettled blocks of a replica that is about to serve alone. A later salvage must know of them.
Task<pb::UnmirroredWrites> list_unmirrored_writes(BlockStore& store, GroupId group_id);

// For an in_sync replica whose metadata was damaged and that no other replica could complete. Its suspect
// blocks become lost, at a version above every token of an earlier epoch, so no stale retry replaces them.
Task<Status> mark_suspect_blocks_lost(ReplicaContext& context);

}  // namespace twinblock
