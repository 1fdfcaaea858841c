#include "store/map/lost_page_list.h"

#include "store/run_hash.h"

namespace twinblock::store {

bool LostLeaf::explains_extent(const MapEntry& extent) const {
  const auto first_block = static_cast<uint32_t>(leaf.first_block);
  return decode_lost_page(extent.to_run()) ==
         LostPage{first_block, leaf.end_block - first_block, leaf.digest};
}

bool LostPageList::overlaps(const BlockRange& range) const {
  return std::ranges::any_of(leaves, [&](const LostLeaf& lost) {
    return lost.segment == range.segment && lost.leaf.first_block < range.get_end_block() &&
           lost.leaf.end_block > range.first_block;
  });
}

}  // namespace twinblock::store
