// Evacuation of zones with damaged blocks that no read has found.
#include <gtest/gtest-spi.h>

#include "unit/store/store_harness.h"

namespace twinblock {
namespace {

constexpr uint32_t kBlockCount = 2560;
constexpr uint32_t kDamageStride = 8;

class EvacuationDamageTest : public testing::Test, public StoreHarness {
 public:
  EvacuationDamageTest() : StoreHarness(16 << 20) {
    for (uint32_t block = 0; block < kBlockCount; block += 2) write({block, 2, 10});
    simulation.run_for(5s);
    for (uint32_t block = 0; block < kBlockCount; block += kDamageStride) {
      read(block);
      damaged_offsets.push_back(disk->statistics.last_read_offset_bytes);
    }
  }

  // Overwrites half of the blocks, and none of the damaged ones. Stops at the first error.
  Status overwrite_intact_blocks(uint64_t version) {
    for (uint32_t block = 1; block < kBlockCount; block += kDamageStride)
      TWINBLOCK_RETURN_IF_ERROR(try_write({block, kDamageStride / 2, version}).get_status());
    return {};
  }

  std::vector<uint64_t> damaged_offsets;
};

TEST_F(EvacuationDamageTest, CorruptBlocksAreMarkedAndLeaveSpaceForOverwrites) {
  for (const uint64_t offset : damaged_offsets) disk->flip_bit(offset);
  for (uint64_t version = 11; version < 15; ++version) ASSERT_TRUE(overwrite_intact_blocks(version).is_ok());
  EXPECT_FALSE(store->list_damaged_blocks({}, 1).empty());

  simulation.run_for(5s);
  for (uint32_t block = kBlockCount; try_write({block, 4, 15}).is_ok();) block += 4;
  for (uint64_t version = 16; version < 19; ++version) ASSERT_TRUE(overwrite_intact_blocks(version).is_ok());
  restart();
  for (uint32_t block = 0; block < kBlockCount; block += kDamageStride) {
    EXPECT_EQ(read(block).runs.at(0).flags, kRunDamaged);
    EXPECT_TRUE(has_block(block + 1, 18));
    EXPECT_TRUE(has_block(block + kDamageStride - 1, 10));
  }
}

TEST_F(EvacuationDamageTest, UnreadableBlocksCanBeRestoredAfterTheyExhaustTheFreeZones) {
  for (const uint64_t offset : damaged_offsets) disk->make_unreadable(offset);
  ASSERT_EQ(overwrite_intact_blocks(11).get_code(), ErrorCode::kNoSpace);
  for (uint32_t block = 1; block < kBlockCount && try_write({block, 1, 12}).is_ok();) block += kDamageStride;

  const std::vector<BlockRange> blocks = store->list_damaged_blocks({}, kBlockCount);
  ASSERT_FALSE(blocks.empty());
  for (const BlockRange& block : blocks) {
    ASSERT_TRUE(try_write({block.first_block, 1, 10}, kSegment, WriteClass::kRepair).is_ok());
    EXPECT_TRUE(has_block(block.first_block, 10));
  }
  EXPECT_TRUE(try_write({1, kDamageStride / 2, 13}).is_ok());
}

using KnownIssueOfEvacuation = EvacuationDamageTest;

TEST_F(KnownIssueOfEvacuation, UnreadableBlocksLeaveSpaceForOverwrites) {
  for (const uint64_t offset : damaged_offsets) disk->make_unreadable(offset);
  const bool is_written = overwrite_intact_blocks(11).is_ok();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_written), "is_written");
}

}  // namespace
}  // namespace twinblock
