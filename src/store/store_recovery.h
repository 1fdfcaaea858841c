// Rebuilds the state of a store from its superblock, checkpoint and log tail.
#pragma once

#include "store/store_state.h"

namespace twinblock::store {

// Returns the newest intact copy. Fails with kNotFound (blank), kUnsupportedVersion or kDataLoss.
Task<Result<Superblock>> read_superblock(Drive& drive);

// Afterwards all recovered state is durable, and the log writer is started.
Task<Status> recover_store(StoreState& state, Drive& drive);

}  // namespace twinblock::store
