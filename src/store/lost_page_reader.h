// R10: reads blocks through a map page that was damaged when they were marked as lost.
#pragma once

#include "store/store_state.h"

namespace twinblock::store {

// See BlockStore.
std::vector<KeptPage> list_lost_pages(StoreState& state, GroupId group_id);
Task<Status> read_lost_page(StoreState& state, KeptPage page, RunList blocks, RunBuffer& result);

}  // namespace twinblock::store
