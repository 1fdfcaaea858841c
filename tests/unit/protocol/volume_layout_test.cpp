#include "protocol/volume_layout.h"

#include <gtest/gtest.h>

#include <set>

#include "base/random.h"
#include "protocol/names.h"

namespace twinblock {
namespace {

pb::VolumeRecord generate_volume(Random& random, uint64_t max_unit_count) {
  pb::VolumeRecord volume;
  volume.set_volume_id(7);
  for (uint64_t extent_count = 1 + random.draw_below(3); extent_count > 0; --extent_count) {
    pb::VolumeExtent& extent = *volume.add_extents();
    extent.set_column_block_count((1 + random.draw_below(max_unit_count)) * kStripeUnitBlockCount);
    for (uint64_t count = 1 + random.draw_below(9); count > 0; --count)
      extent.add_group_ids(1 + random.draw_below(12));
  }
  return volume;
}

TEST(VolumeLayoutTest, MapsEachBlockIntoItsSegmentAndBack) {
  Random random(1);
  for (int iteration = 0; iteration < 500; ++iteration) {
    const VolumeLayout layout(generate_volume(random, 100'000));
    for (int sample = 0; sample < 100; ++sample) {
      const uint64_t block = random.draw_below(layout.get_block_count());
      const BlockRange range = layout.locate_blocks(block, 1000);
      ASSERT_EQ(range.block_count, kStripeUnitBlockCount - block % kStripeUnitBlockCount);
      ASSERT_EQ(layout.get_volume_block(range.segment, range.first_block), block);
      ASSERT_LE(range.get_end_block(), layout.find_segment(range.segment).value().block_count);
    }
    uint64_t listed_block_count = 0;
    for (const GroupId group_id : layout.get_group_ids()) {
      for (const BlockRange& range : layout.list_segments(group_id)) {
        ASSERT_EQ(layout.find_segment(range.segment), range);
        listed_block_count += range.block_count;
      }
    }
    ASSERT_EQ(listed_block_count, layout.get_block_count());
  }
}

TEST(VolumeLayoutTest, SegmentRangesCoverExactlyTheRequestedBlocks) {
  Random random(2);
  for (int iteration = 0; iteration < 500; ++iteration) {
    const VolumeLayout layout(generate_volume(random, 4));
    const uint64_t first_block = random.draw_below(layout.get_block_count());
    const uint64_t block_count = 1 + random.draw_below(layout.get_block_count() - first_block);
    std::set<uint64_t> blocks;
    for (const BlockRange& range : layout.locate_segment_ranges(first_block, block_count)) {
      for (uint32_t block = range.first_block; block < range.get_end_block(); ++block) {
        ASSERT_TRUE(blocks.insert(layout.get_volume_block(range.segment, block)).second);
      }
    }
    ASSERT_EQ(blocks.size(), block_count);
    ASSERT_EQ(*blocks.begin(), first_block);
    ASSERT_EQ(*blocks.rbegin(), first_block + block_count - 1);
  }
}

TEST(VolumeLayoutTest, RejectsSegmentOfAnotherGroupOrVolume) {
  Random random(3);
  const VolumeLayout layout(generate_volume(random, 4));
  const SegmentId segment = layout.locate_blocks(0, 1).segment;
  EXPECT_FALSE(layout.find_segment({GroupId{99}, segment.index, segment.namespace_id}));
  EXPECT_FALSE(layout.find_segment({segment.group_id, segment.index, NamespaceId{8}}));
  EXPECT_FALSE(layout.find_segment({segment.group_id, 1000, segment.namespace_id}));
}

TEST(NamesTest, AcceptsOnlySafeNames) {
  EXPECT_TRUE(validate_name("volume", "db-1.log_A").is_ok());
  for (const char* name : {"", "-x", ".x", "a/b", "a b", "a\n", "\xc3\xa4"}) {
    EXPECT_FALSE(validate_name("volume", name).is_ok()) << name;
  }
  EXPECT_FALSE(validate_name("volume", std::string(65, 'a')).is_ok());
}

}  // namespace
}  // namespace twinblock
