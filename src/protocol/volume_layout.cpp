#include "protocol/volume_layout.h"

#include <algorithm>
#include <ranges>

#include "base/check.h"

namespace twinblock {
namespace {

// Returns how many of the first `extent_block_count` blocks of an extent are in `column`.
uint64_t count_column_blocks(uint64_t extent_block_count, size_t column, size_t column_count) {
  const uint64_t stripe_block_count = column_count * kStripeUnitBlockCount;
  const uint64_t remainder = extent_block_count % stripe_block_count;
  const uint64_t column_start = column * kStripeUnitBlockCount;
  return extent_block_count / stripe_block_count * kStripeUnitBlockCount +
         std::clamp(remainder, column_start, column_start + kStripeUnitBlockCount) - column_start;
}

}  // namespace

VolumeLayout::VolumeLayout(const pb::VolumeRecord& volume)
    : volume_id_(VolumeId{volume.volume_id()}), layers_(volume.layers()) {
  for (const pb::VolumeExtent& record : volume.extents()) {
    Extent extent{block_count_, record.column_block_count(), segment_count_, {}};
    for (const uint32_t group_id : record.group_ids()) extent.group_ids.push_back(GroupId{group_id});
    if (extent.group_ids.empty() || extent.column_block_count == 0) continue;
    const uint64_t row_count =
        (extent.column_block_count + kMaxSegmentBlockCount - 1) / kMaxSegmentBlockCount;
    block_count_ += extent.column_block_count * extent.group_ids.size();
    segment_count_ += row_count * extent.group_ids.size();
    group_ids_.insert(group_ids_.end(), extent.group_ids.begin(), extent.group_ids.end());
    extents_.push_back(std::move(extent));
  }
  std::ranges::sort(group_ids_);
  group_ids_.erase(std::unique(group_ids_.begin(), group_ids_.end()), group_ids_.end());
}

BlockRange VolumeLayout::make_range(const Extent& extent, size_t column, uint64_t column_block,
                                    uint64_t block_count) const {
  const auto index = static_cast<uint32_t>(
      extent.first_segment_index + column_block / kMaxSegmentBlockCount * extent.group_ids.size() + column);
  const auto first_block = static_cast<uint32_t>(column_block % kMaxSegmentBlockCount);
  return {{extent.group_ids[column], index, get_volume_namespace_id(volume_id_)},
          first_block,
          static_cast<uint32_t>(std::min<uint64_t>(block_count, kMaxSegmentBlockCount - first_block))};
}

BlockRange VolumeLayout::locate_blocks(uint64_t volume_block, uint64_t block_count) const {
  TWINBLOCK_CHECK(volume_block < block_count_);
  const Extent& extent =
      *std::prev(std::ranges::upper_bound(extents_, volume_block, {}, &Extent::first_block));
  const uint64_t unit = (volume_block - extent.first_block) / kStripeUnitBlockCount;
  const uint64_t unit_offset = (volume_block - extent.first_block) % kStripeUnitBlockCount;
  return make_range(extent, unit % extent.group_ids.size(),
                    unit / extent.group_ids.size() * kStripeUnitBlockCount + unit_offset,
                    std::min(block_count, kStripeUnitBlockCount - unit_offset));
}

std::vector<BlockRange> VolumeLayout::locate_segment_ranges(uint64_t volume_block,
                                                            uint64_t block_count) const {
  std::vector<BlockRange> ranges;
  for (const Extent& extent : extents_) {
    const size_t column_count = extent.group_ids.size();
    const auto clamp_to_extent = [&](uint64_t block) {
      return std::min(block - std::min(block, extent.first_block), extent.column_block_count * column_count);
    };
    for (size_t column = 0; column < column_count; ++column) {
      uint64_t position = count_column_blocks(clamp_to_extent(volume_block), column, column_count);
      const uint64_t end =
          count_column_blocks(clamp_to_extent(volume_block + block_count), column, column_count);
      for (; position < end; position += ranges.back().block_count) {
        ranges.push_back(make_range(extent, column, position, end - position));
      }
    }
  }
  return ranges;
}

const VolumeLayout::Extent& VolumeLayout::find_extent_of_segment(uint32_t segment_index) const {
  TWINBLOCK_CHECK(segment_index < segment_count_);
  return *std::prev(std::ranges::upper_bound(extents_, segment_index, {}, &Extent::first_segment_index));
}

uint64_t VolumeLayout::get_volume_block(const SegmentId& segment, uint32_t segment_block) const {
  const uint32_t base_index = layers_.move_to_layer(segment, LayerNumber{0}).index;
  const Extent& extent = find_extent_of_segment(base_index);
  const size_t column_count = extent.group_ids.size();
  const uint64_t index = base_index - extent.first_segment_index;
  const uint64_t column_block = index / column_count * kMaxSegmentBlockCount + segment_block;
  const uint64_t unit = column_block / kStripeUnitBlockCount * column_count + index % column_count;
  return extent.first_block + unit * kStripeUnitBlockCount + column_block % kStripeUnitBlockCount;
}

BlockRange VolumeLayout::truncate_range(BlockRange range, uint64_t volume_block_count) const {
  if (!find_segment(range.segment)) range.block_count = 0;
  const auto offsets = std::views::iota(uint32_t{0}, range.block_count);
  const auto end = std::ranges::partition_point(offsets, [&](uint32_t offset) {
    return get_volume_block(range.segment, range.first_block + offset) < volume_block_count;
  });
  range.block_count = static_cast<uint32_t>(end - offsets.begin());
  return range;
}

std::optional<BlockRange> VolumeLayout::find_segment(const SegmentId& segment) const {
  SegmentId base = segment;
  if (layers_.is_layered()) [[unlikely]] {
    if (!layers_.contains(layers_.get_layer(segment))) return std::nullopt;
    base = layers_.move_to_layer(segment, LayerNumber{0});
  }
  if (base.index >= segment_count_) return std::nullopt;
  const Extent& extent = find_extent_of_segment(base.index);
  const uint64_t index = base.index - extent.first_segment_index;
  const uint64_t column_block = index / extent.group_ids.size() * kMaxSegmentBlockCount;
  const BlockRange range = make_range(extent, index % extent.group_ids.size(), column_block,
                                      extent.column_block_count - column_block);
  if (range.segment != base) return std::nullopt;
  return BlockRange{segment, range.first_block, range.block_count};
}

std::vector<BlockRange> VolumeLayout::list_segments(GroupId group_id) const {
  std::vector<BlockRange> ranges = locate_segment_ranges(0, block_count_);
  std::erase_if(ranges, [&](const BlockRange& range) { return range.segment.group_id != group_id; });
  return repeat_in_all_layers(std::move(ranges));
}

std::vector<BlockRange> VolumeLayout::list_all_segments() const {
  return repeat_in_all_layers(locate_segment_ranges(0, block_count_));
}

std::vector<BlockRange> VolumeLayout::repeat_in_all_layers(std::vector<BlockRange> ranges) const {
  const size_t range_count = ranges.size();
  for (const auto layers = layers_.list_all_layers();
       const LayerNumber layer : std::span(layers.data(), layers.size()).subspan(1)) {
    for (size_t index = 0; index < range_count; ++index)
      ranges.push_back(layers_.move_to_layer(ranges[index], layer));
  }
  return ranges;
}

}  // namespace twinblock
