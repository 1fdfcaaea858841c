// R4 and R7: what the states of one damaged block on all replicas prove, and how a replica stores the
// outcome.
#pragma once

#include <optional>
#include <vector>

#include "target/recovery/replica_context.h"

namespace twinblock {

// The state of one block on each replica of the epoch.
using BlockStates = std::vector<BlockRun>;

Task<Result<BlockStates>> read_block_states(ReplicaContext& context, BlockRange block);

// Whether `replica` would hold `damaged` or a higher version, had that write been acknowledged or read.
bool proves_unacknowledged(const pb::Replica& replica, const BlockRun& state, const BlockRun& damaged);

// The same for the replica at `index`. An unproven one may be a restored image, and counts only because a
// power loss on all members must need no operator. No power loss explains damage on a member with a
// proof, or on one that drops interrupted commits.
bool proves_unacknowledged(const pb::GroupRecord& group, const BlockStates& states, int index,
                           const BlockRun& damaged);

std::optional<int> find_proving_replica(const ReplicaContext& context, const BlockStates& states,
                                        const BlockRun& damaged);

// What a syncing replica holds from before it joined may be outdated or fenced.
bool may_be_stale(const pb::Replica& replica, const BlockRun& state);

// Returns whether it has stored one.
Task<Result<bool>> fetch_intact_copy(ReplicaContext& context, SegmentId segment, const BlockStates& states,
                                     BlockRun damaged);

// A torn run keeps the previous content of its block, and any other replaces it.
Task<Status> store_damaged_run(ReplicaContext& context, SegmentId segment, BlockRun run);

// R7: the write may have been acknowledged, so this replica must not appear to prove otherwise. Unless it is
// settled, the previous content stays, for a later proof or an operator.
Task<Status> store_without_data(ReplicaContext& context, SegmentId segment, BlockRun run);

}  // namespace twinblock
