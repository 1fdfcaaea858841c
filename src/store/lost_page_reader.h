// R10: reads blocks through a map page that was damaged when they were marked as lost.
#pragma once

#include "store/block_reader.h"

namespace twinblock::store {

// See BlockStore.
Task<Status> read_lost_blocks(StoreState& state, BlockReader& reader, BlockRange page_range,
                              RunBuffer& result);

}  // namespace twinblock::store
