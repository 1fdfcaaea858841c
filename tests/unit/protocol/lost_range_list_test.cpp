#include "protocol/lost_range_list.h"

#include <gtest/gtest.h>

namespace twinblock {
namespace {

constexpr uint64_t kUnitBytes = kStripeUnitBlockCount * kBlockSize;

// Returns the list of the first of two groups, which has lost all of its `unit_count` stripe units.
std::vector<pb::LostRange> list_lost_group(uint64_t unit_count, uint64_t unused_block_count = 0) {
  pb::VolumeRecord volume;
  volume.set_volume_id(7);
  pb::VolumeExtent& extent = *volume.add_extents();
  extent.set_column_block_count(unit_count * kStripeUnitBlockCount);
  extent.add_group_ids(1);
  extent.add_group_ids(2);
  const VolumeLayout layout(volume);
  LostRangeList list;
  for (const BlockRange& range : layout.list_segments(GroupId{1}))
    list.add_blocks(range, layout, layout.get_block_count() - unused_block_count);
  return list.take_ranges();
}

size_t count_marked_ranges(std::vector<pb::LostRange> ranges) {
  mark_covering_ranges(ranges);
  return std::ranges::count_if(ranges, &pb::LostRange::may_include_intact_blocks);
}

TEST(LostRangeListTest, ExactListHasNoMark) {
  for (const uint64_t unit_count : {kMaxLostRangeCount - 1, kMaxLostRangeCount, kMaxLostRangeCount + 1}) {
    const std::vector<pb::LostRange> ranges = list_lost_group(unit_count);
    EXPECT_EQ(ranges.size(), unit_count);
    EXPECT_FALSE(ranges.front().has_lost_bytes());
    EXPECT_EQ(count_marked_ranges(ranges), 0);
  }
}

TEST(LostRangeListTest, CoveringRangeCountsOnlyTheLostBlocksWithinTheVolume) {
  const std::vector<pb::LostRange> ranges =
      list_lost_group(kMaxLostRangeCount + 10, kStripeUnitBlockCount + 3);
  ASSERT_EQ(ranges.size(), kMaxLostRangeCount + 1);
  EXPECT_TRUE(ranges.back().may_include_intact_blocks());
  EXPECT_EQ(ranges.back().size_bytes(), 19 * kUnitBytes - 3 * kBlockSize);
  EXPECT_EQ(ranges.back().lost_bytes(), 10 * kUnitBytes - 3 * kBlockSize);
  EXPECT_EQ(count_marked_ranges(ranges), 1);
}

TEST(LostRangeListTest, MarksTheLastRangeOfEachVolumeInAFullListOfAnEarlierRelease) {
  std::vector<pb::LostRange> ranges = list_lost_group(kMaxLostRangeCount + 10);
  ranges.back().clear_may_include_intact_blocks();
  ranges.back().clear_lost_bytes();
  ranges.front().set_volume_id(6);
  mark_covering_ranges(ranges);
  EXPECT_TRUE(ranges.front().may_include_intact_blocks());
  EXPECT_TRUE(ranges.back().may_include_intact_blocks());
  EXPECT_EQ(count_marked_ranges(ranges), 2);
}

}  // namespace
}  // namespace twinblock
