#include "protocol/lost_range_list.h"

#include <algorithm>

namespace twinblock {

void LostRangeList::add_blocks(BlockRange range, const VolumeLayout& layout, uint64_t volume_block_count) {
  range = layout.truncate_range(range, volume_block_count);
  while (range.block_count > 0) {
    const bool is_full = ranges_.size() >= max_range_count_;
    const uint32_t unit_block_count = kStripeUnitBlockCount - range.first_block % kStripeUnitBlockCount;
    const uint32_t block_count = is_full ? range.block_count : std::min(range.block_count, unit_block_count);
    const uint64_t first_block = layout.get_volume_block(range.segment, range.first_block);
    const uint64_t last_block = layout.get_volume_block(range.segment, range.first_block + block_count - 1);
    add_range({range.segment.get_volume_id(), first_block, last_block + 1, block_count}, is_full);
    range.first_block += block_count;
    range.block_count -= block_count;
  }
}

std::vector<pb::LostRange> LostRangeList::take_ranges() {
  const bool is_full = ranges_.size() >= max_range_count_;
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
    last.set_lost_bytes(last.lost_bytes() + range.lost_block_count * kBlockSize);
  }
  for (pb::LostRange& range : result) {
    // A full list ends with lost_bytes, by which mark_covering_ranges() recognizes this release.
    if (range.lost_bytes() < range.size_bytes()) {
      range.set_may_include_intact_blocks(true);
    } else if (!is_full || &range != &result.back()) {
      range.clear_lost_bytes();
    }
  }
  return result;
}

void LostRangeList::add_range(const VolumeRange& range, bool is_full) {
  if (is_full) {
    const auto [entry, is_new] = covering_ranges_.try_emplace(range.volume_id, range);
    if (is_new) return;
    VolumeRange& covering = entry->second;
    covering.first_block = std::min(covering.first_block, range.first_block);
    covering.end_block = std::max(covering.end_block, range.end_block);
    covering.lost_block_count += range.lost_block_count;
  } else if (!ranges_.empty() && ranges_.back().volume_id == range.volume_id &&
             ranges_.back().end_block == range.first_block) {
    ranges_.back().end_block = range.end_block;
    ranges_.back().lost_block_count += range.lost_block_count;
  } else {
    ranges_.push_back(range);
  }
}

void mark_covering_ranges(std::span<pb::LostRange> group_ranges) {
  if (group_ranges.size() < kMaxLostRangeCount || group_ranges.back().has_lost_bytes()) return;
  // A salvage visits the blocks of a volume in ascending order, so a covering range is the volume's last.
  for (size_t index = 0; index < group_ranges.size(); ++index) {
    if (index + 1 == group_ranges.size() ||
        group_ranges[index + 1].volume_id() != group_ranges[index].volume_id())
      group_ranges[index].set_may_include_intact_blocks(true);
  }
}

}  // namespace twinblock
