#include "protocol/lost_range_list.h"

#include <algorithm>

namespace twinblock {

void LostRangeList::add_blocks(BlockRange range, const VolumeLayout& layout, uint64_t volume_block_count) {
  const VolumeId volume_id = range.segment.volume_id;
  while (range.block_count > 0) {
    const bool is_full = ranges_.size() >= max_range_count_;
    const uint32_t unit_block_count = kStripeUnitBlockCount - range.first_block % kStripeUnitBlockCount;
    const uint32_t block_count = is_full ? range.block_count : std::min(range.block_count, unit_block_count);
    const uint64_t first_block = layout.get_volume_block(range.segment, range.first_block);
    const uint64_t end_block = std::min(
        volume_block_count, layout.get_volume_block(range.segment, range.first_block + block_count - 1) + 1);
    if (first_block >= end_block) return;
    add_range({volume_id, first_block, end_block}, is_full);
    range.first_block += block_count;
    range.block_count -= block_count;
  }
}

std::vector<pb::LostRange> LostRangeList::take_ranges() {
  for (const auto& [volume_id, range] : covering_ranges_) ranges_.push_back(range);
  std::ranges::sort(ranges_);
  std::vector<pb::LostRange> result;
  for (const VolumeRange& range : ranges_) {
    const uint64_t offset_bytes = range.first_block * kBlockSize;
    if (result.empty() || result.back().volume_id() != to_integer(range.volume_id) ||
        result.back().offset_bytes() + result.back().size_bytes() < offset_bytes) {
      result.emplace_back().set_volume_id(to_integer(range.volume_id));
      result.back().set_offset_bytes(offset_bytes);
    }
    pb::LostRange& last = result.back();
    last.set_size_bytes(std::max(last.size_bytes(), range.end_block * kBlockSize - last.offset_bytes()));
  }
  return result;
}

void LostRangeList::add_range(const VolumeRange& range, bool is_full) {
  if (is_full) {
    VolumeRange& covering = covering_ranges_.try_emplace(range.volume_id, range).first->second;
    covering.first_block = std::min(covering.first_block, range.first_block);
    covering.end_block = std::max(covering.end_block, range.end_block);
  } else if (!ranges_.empty() && ranges_.back().volume_id == range.volume_id &&
             ranges_.back().end_block == range.first_block) {
    ranges_.back().end_block = range.end_block;
  } else {
    ranges_.push_back(range);
  }
}

}  // namespace twinblock
