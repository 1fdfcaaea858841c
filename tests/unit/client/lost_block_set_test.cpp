#include "client/io/lost_block_set.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace twinblock {
namespace {

class LostBlockSetTest : public testing::TestWithParam<uint32_t> {};

INSTANTIATE_TEST_SUITE_P(LayerCounts, LostBlockSetTest, testing::Values(1, 2));

TEST_P(LostBlockSetTest, VisitsExactlyTheLostBlocksInMaximalAscendingRanges) {
  pb::VolumeRecord volume;
  volume.mutable_layers()->set_segment_stride(kMinSegmentStride);
  for (uint32_t layer = 0; layer < GetParam(); ++layer) volume.mutable_layers()->add_layer_numbers(layer);
  for (const uint32_t group_count : {3, 1, 2}) {
    pb::VolumeExtent& extent = *volume.add_extents();
    extent.set_column_block_count(5 * kStripeUnitBlockCount);
    for (uint32_t group_id = 1; group_id <= group_count; ++group_id) extent.add_group_ids(group_id);
  }
  const VolumeLayout layout(volume);
  Random random(1);
  for (int iteration = 0; iteration < 200; ++iteration) {
    LostBlockSet lost_blocks(layout);
    std::vector<bool> expected_blocks(layout.get_block_count());
    for (const BlockRange& segment : layout.list_all_segments()) {
      for (BlockRange run{segment.segment, 0, 0}; run.get_end_block() < segment.block_count;) {
        run.first_block = run.get_end_block();
        run.block_count = 1 + random.draw_below(segment.block_count - run.first_block);
        if (random.draw_below(3) == 0) continue;
        lost_blocks.add_blocks(run);
        for (uint32_t block = run.first_block; block < run.get_end_block(); ++block)
          expected_blocks[layout.get_volume_block(run.segment, block)] = true;
      }
    }
    std::vector<bool> listed_blocks(layout.get_block_count());
    uint64_t min_offset_bytes = 0;
    lost_blocks.visit_ranges([&](uint64_t offset_bytes, uint64_t size_bytes) {
      EXPECT_GE(offset_bytes, min_offset_bytes);
      min_offset_bytes = offset_bytes + size_bytes + 1;
      for (uint64_t index = 0; index < size_bytes / kBlockSize; ++index)
        listed_blocks.at(offset_bytes / kBlockSize + index) = true;
    });
    ASSERT_EQ(listed_blocks, expected_blocks);
  }
}

}  // namespace
}  // namespace twinblock
