#include "store/map/lost_page_list.h"

#include "store/run_hash.h"

namespace twinblock::store {

bool LostLeaf::explains_extent(const MapEntry& extent) const {
  const auto first_block = static_cast<uint32_t>(leaf.first_block);
  return decode_lost_page(extent.to_run()) ==
         LostPage{first_block, leaf.end_block - first_block, leaf.digest};
}

}  // namespace twinblock::store
