// R4 and R7: what a replica does about a block whose version is known but whose data is damaged.
//
// The version stays on record, on every replica that cannot prove its write unacknowledged, so a replica that
// lacks it is always such a proof. It orders below an intact copy, which therefore repairs it at any time.
#pragma once

#include "target/recovery/replica_context.h"

namespace twinblock {

// Whether a merge may continue without the data of `run`, which does not fit. A full drive must not keep its
// group unavailable, so this holds for an unsettled block, and for any if no other replica can serve instead.
bool may_omit_data(const ReplicaContext& context, const BlockRun& run);
// Whether every replica that could serve instead has also run out of space in this merge.
Task<bool> are_mirrors_full(ReplicaContext& context, SegmentId segment);
// Stores the version of an omitted block, unless this replica proves that it was never acknowledged.
Task<Status> record_omitted_block(ReplicaContext& context, SegmentId segment, BlockRun run);

// For a copy or merge that finds one block damaged on its source. Stores an intact copy from elsewhere, or
// else the version without data. An error asks for a retry.
Task<Status> copy_damaged_block(ReplicaContext& context, int source_index, BlockRange block);

// An interrupted copy can leave a torn version over suspect content, which no digest shows. Fetches that
// content. An error asks for a retry.
Task<Status> copy_missing_previous_content(ReplicaContext& context);

// Whether another in_sync replica has this replica's version of the block intact.
Task<bool> has_intact_mirror(ReplicaContext& context, BlockRange block);

// Whether `block` is damaged here without previous content, and its write was neither acknowledged nor read.
Task<bool> is_damaged_half_write(ReplicaContext& context, BlockRange block);

}  // namespace twinblock
