#include "target/recovery/unreadable_block_list.h"

#include <gtest/gtest.h>

namespace twinblock {
namespace {

// The manager reports a volume as unavailable only if the list has one of its blocks.
TEST(UnreadableBlockListTest, FullListTakesOnlyTheFirstBlockOfAnotherVolume) {
  UnreadableBlockList list([] {});
  const auto insert_block = [&](uint64_t volume_id, uint32_t block) {
    return list.insert({.namespace_id = get_volume_namespace_id(VolumeId{volume_id})},
                       {.first_block = block, .block_count = 1, .flags = kRunDamaged});
  };
  uint32_t block_count = 0;
  while (insert_block(1, block_count)) ++block_count;
  EXPECT_EQ(block_count, 4096);
  EXPECT_TRUE(insert_block(2, 0));
  EXPECT_FALSE(insert_block(2, 1));
  EXPECT_FALSE(insert_block(1, block_count));
}

}  // namespace
}  // namespace twinblock
