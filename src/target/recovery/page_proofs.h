// A damaged map page may restore a lost block only if it had the current version when the block was marked
// (R10). A mark proves that for the page whose tag it carries. The pages of the other replicas can have other
// ranges, and so other tags. For those, each replica stores a proof: the blocks in which its page was
// current, and the epoch up to which that holds.
#pragma once

#include "protocol/versioned_range.h"
#include "target/recovery/replica_context.h"

namespace twinblock {

// Stores the proofs for the blocks that are suspect because of a damaged page, if any replica may mark them
// in this epoch. Call before the replica serves the epoch, and before it writes its own marks.
Task<Status> store_page_proofs(ReplicaContext& context);

// Sorted by first block. They may overlap. The version of each is the mark that the replica would have
// written.
VersionedRangeList load_page_proofs(const BlockStore& store, const KeptPage& page);

// Erases the proofs of the pages that the drive no longer keeps.
Task<> erase_unused_page_proofs(BlockStore& store);

}  // namespace twinblock
