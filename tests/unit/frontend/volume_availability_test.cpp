#include "frontend/daemon/volume_availability.h"

#include <gtest/gtest.h>

#include "protocol/volume_layout.h"

namespace twinblock {
namespace {

// The segments of this volume would not fit into memory.
TEST(VolumeAvailabilityTest, FindsOneBlockOfEachGroupWithoutListingSegments) {
  pb::VolumeRecord volume;
  for (const uint32_t first_group_id : {1U, 33U}) {
    pb::VolumeExtent& extent = *volume.add_extents();
    extent.set_column_block_count(uint64_t{kMaxSegmentBlockCount} << 24);
    for (uint32_t column = 0; column < kMaxStripeWidth; ++column)
      extent.add_group_ids(first_group_id + column);
  }
  const VolumeLayout layout(volume);
  std::vector<GroupId> group_ids;
  for (const uint64_t block : list_first_blocks(volume))
    group_ids.push_back(layout.locate_blocks(block, 1).segment.group_id);
  EXPECT_EQ(group_ids, layout.get_group_ids());
}

}  // namespace
}  // namespace twinblock
