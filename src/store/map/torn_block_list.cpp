#include "store/map/torn_block_list.h"

namespace twinblock::store {

std::vector<TornBlock> TornBlockList::list_blocks() const {
  std::vector<TornBlock> blocks;
  blocks.reserve(blocks_.size());
  for (const auto& [key, block] : blocks_) blocks.push_back(block);
  return blocks;
}

std::vector<TornBlock> TornBlockList::list_blocks(const BlockRange& range) const {
  std::vector<TornBlock> blocks;
  const auto end = blocks_.lower_bound({range.segment, range.get_end_block(), {}});
  for (auto entry = blocks_.lower_bound({range.segment, range.first_block, {}}); entry != end; ++entry)
    blocks.push_back(entry->second);
  return blocks;
}

std::vector<Sector> TornBlockList::list_data_sectors() const {
  std::vector<Sector> sectors;
  for (const auto& [key, block] : blocks_) {
    if (block.data_sector != 0) sectors.push_back(Sector{block.data_sector});
  }
  return sectors;
}

void TornBlockList::insert(TornBlock block) {
  TWINBLOCK_CHECK(block.run.block_count == 1);
  block.run.flags = kRunDamaged | kRunTorn | kRunUnsettled;
  blocks_.emplace(make_key(block), block);
  ++insertion_count_;
}

void TornBlockList::erase_replaced(const SegmentId& segment, const BlockRun& run) {
  for (const TornBlock& block : list_blocks({segment, run.first_block, run.block_count})) {
    if (run.has_flag(kRunSuspect) || block.run.version <= run.version) erase(block);
  }
}

}  // namespace twinblock::store
