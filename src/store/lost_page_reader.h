// R10: reads blocks through a map page that was damaged when they were marked as lost.
#pragma once

#include "store/map/map_state.h"

namespace twinblock::store {

// See BlockStore.
std::vector<KeptPage> list_lost_pages(MapState& state, GroupId group_id);
Task<Status> read_lost_page(MapState& state, KeptPage page, RunList blocks, RunBuffer& result);

}  // namespace twinblock::store
