// Rebuilds the state of a store from its superblock, checkpoint and log tail.
#pragma once

#include "store/reference_verifier.h"

namespace twinblock::store {

// Returns the newest intact copy. Fails with kNotFound (blank), kUnsupportedVersion or kDataLoss.
Task<Result<Superblock>> read_superblock(Drive& drive);

// Afterwards all recovered state is durable, and the log writer is started. The caller must write the
// returned blocks again. See StoreOptions for the flag.
Task<Result<std::vector<EndangeredBlock>>> recover_store(StoreState& state, Drive& drive,
                                                         bool should_verify_references);

}  // namespace twinblock::store
