// R2: computes the digest of whole map pages from their leaves, and corrects it for the unmerged extents.
#pragma once

#include "store/store_state.h"

namespace twinblock::store {

// See BlockRepair::summarize_pages().
Task<Result<PageSummary>> summarize_pages(StoreState& state, BlockRange range);

}  // namespace twinblock::store
