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
  for (const auto& [key, block] : dropped_blocks_) sectors.push_back(Sector{block.data_sector});
  return sectors;
}

void TornBlockList::insert(TornBlock block) {
  TWINBLOCK_CHECK(block.run.block_count == 1);
  block.run.flags = kRunDamaged | kRunTorn | kRunUnsettled;
  const auto dropped = dropped_blocks_.extract(make_key(block));
  if (dropped && block.data_sector == 0 && block.run.checksum == dropped.mapped().run.checksum) {
    block.data_sector = dropped.mapped().data_sector;
    block.data_hash = dropped.mapped().data_hash;
  }
  blocks_.emplace(make_key(block), block);
  ++insertion_count_;
}

void TornBlockList::erase_replaced(const SegmentId& segment, const BlockRun& run) {
  const bool is_suspect = run.has_flag(kRunSuspect);
  for (const TornBlock& block : list_blocks({segment, run.first_block, run.block_count})) {
    if (is_suspect && block.data_sector != 0) dropped_blocks_.emplace(make_key(block), block);
    if (is_suspect || block.run.version <= run.version) erase(block);
  }
  if (is_suspect) return;
  const auto end = dropped_blocks_.lower_bound({segment, run.get_end_block(), {}});
  for (auto entry = dropped_blocks_.lower_bound({segment, run.first_block, {}}); entry != end;)
    entry = entry->second.run.version <= run.version ? dropped_blocks_.erase(entry) : std::next(entry);
}

void TornBlockList::erase_segment(const SegmentId& segment) {
  for (auto* blocks : {&blocks_, &dropped_blocks_}) {
    blocks->erase(blocks->lower_bound({segment, 0, {}}),
                  blocks->lower_bound({segment, kMaxSegmentBlockCount, {}}));
  }
}

}  // namespace twinblock::store
