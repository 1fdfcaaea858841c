// Evacuation of zones with damaged blocks that no read has found.
#include <gtest/gtest-spi.h>

#include "unit/store/stored_images.h"

namespace twinblock {
namespace {

constexpr uint32_t kDamageStride = 8;

class EvacuationDamageTest : public testing::Test, public StoreHarness {
 public:
  // A converted drive has 3,500 blocks, of which many are in log zones.
  explicit EvacuationDamageTest(uint32_t count = 2560, bool is_converted = false)
      : StoreHarness(16 << 20), block_count(count) {
    if (is_converted) {
      load_image(*this, "1.1.0", "small_records");
      restart();
    } else {
      for (uint32_t block = 0; block < block_count; block += 2) write({block, 2, 10});
    }
    simulation.run_for(5s);
    for (uint32_t block = 0; block < block_count; block += kDamageStride) {
      read(block);
      damaged_offsets.push_back(disk->statistics.last_read_offset_bytes);
    }
  }

  // Overwrites half of the blocks, and none of the damaged ones. Stops at the first error.
  Status overwrite_intact_blocks(uint64_t version) {
    for (uint32_t block = 1; block < block_count; block += kDamageStride)
      TWINBLOCK_RETURN_IF_ERROR(
          try_write({block, std::min(kDamageStride / 2, block_count - block), version}).get_status());
    return {};
  }

  const uint32_t block_count;
  std::vector<uint64_t> damaged_offsets;
};

TEST_F(EvacuationDamageTest, CorruptBlocksLeaveSpaceForOverwrites) {
  for (const uint64_t offset : damaged_offsets) disk->flip_bit(offset);
  for (uint64_t version = 11; version < 15; ++version) ASSERT_TRUE(overwrite_intact_blocks(version).is_ok());

  simulation.run_for(5s);
  for (uint32_t block = block_count; try_write({block, 4, 15}).is_ok();) block += 4;
  for (uint64_t version = 16; version < 19; ++version) ASSERT_TRUE(overwrite_intact_blocks(version).is_ok());
  restart();
  for (uint32_t block = 0; block < block_count; block += kDamageStride) {
    EXPECT_EQ(read(block).runs.at(0).flags, kRunDamaged);
    EXPECT_TRUE(has_block(block + 1, 18));
    EXPECT_TRUE(has_block(block + kDamageStride - 1, 10));
  }
}

// The parameter is the percentage of the file system that is live data.
class CorruptSparseFileTest : public testing::TestWithParam<uint32_t> {};

TEST_P(CorruptSparseFileTest, OverwritesFitOnAFullFileSystem) {
  constexpr uint64_t kFileSystemBytes = 400 << 20;
  StoreHarness harness(uint64_t{16} << 30, {}, kBlockSize);
  sim::Disk& disk = *harness.disk;
  disk.faults.max_allocated_bytes = kFileSystemBytes;
  const uint32_t range_count = kFileSystemBytes / kBlockSize * GetParam() / 100 / 64;
  for (uint32_t index = 0; index < range_count; ++index) harness.write({index * 64, 64, 1});
  harness.simulation.run_for(3s);
  for (uint32_t block = 0; block < range_count * 64; block += 50) {
    harness.read(block);
    disk.flip_bit(disk.statistics.last_read_offset_bytes);
  }
  Random random(1);
  for (uint64_t version = 2; version < 1500; ++version)
    ASSERT_TRUE(
        harness.try_write({static_cast<uint32_t>(random.draw_below(range_count)) * 64, 64, version}).is_ok())
        << version;
  harness.restart();
  for (uint32_t index = 0; index < range_count; ++index)
    ASSERT_GE(harness.read(index * 64, 64).data.size(), 62 * kBlockSize);
}

INSTANTIATE_TEST_SUITE_P(Fills, CorruptSparseFileTest, testing::Values(64, 68, 80));

TEST(SmallSparseFile, OneCorruptBlockLeavesSpaceForOverwritesOnAFullFileSystem) {
  for (const uint32_t block_count : {768, 1024, 1280, 1536}) {
    StoreHarness harness(uint64_t{4} << 30);
    for (uint32_t block = 0; block < block_count; block += 8) harness.write({block, 8, 1});
    harness.simulation.run_for(2s);
    harness.disk->faults.is_full = true;
    Random random(1);
    for (uint64_t version = 2; version < 6000; ++version) {
      if (version == 3000) {
        harness.write({0, 1, version});
        ASSERT_GT(corrupt_block(*harness.disk, 0, version), 0);
      }
      const auto block = static_cast<uint32_t>(1 + random.draw_below(block_count - 1));
      ASSERT_TRUE(harness.try_write({block, 1, version}).is_ok()) << block_count << " " << version;
    }
  }
}

// The drive is 99% full, and each of its zones has an unreadable block.
class ExhaustedZonesTest : public EvacuationDamageTest {
 public:
  explicit ExhaustedZonesTest(bool is_converted = false) : EvacuationDamageTest(3500, is_converted) {
    for (const uint64_t offset : damaged_offsets) disk->make_unreadable(offset);
  }
};

class ConvertedZonesTest : public ExhaustedZonesTest {
 public:
  ConvertedZonesTest() : ExhaustedZonesTest(true) {}
};

TEST_F(ConvertedZonesTest, UnreadableBlocksCanBeRestored) {
  ASSERT_EQ(overwrite_intact_blocks(11).get_code(), ErrorCode::kNoSpace);
  for (uint32_t block = 1; block < block_count && try_write({block, 1, 12}).is_ok();) block += kDamageStride;

  const std::vector<BlockRange> blocks = store->list_damaged_blocks({}, block_count);
  ASSERT_FALSE(blocks.empty());
  for (const BlockRange& block : blocks) {
    ASSERT_TRUE(try_write({block.first_block, 1, 10}, kSegment, WriteClass::kRepair).is_ok());
    EXPECT_TRUE(has_block(block.first_block, 10));
  }
  EXPECT_TRUE(try_write({1, kDamageStride / 2, 13}).is_ok());
}

TEST_F(ConvertedZonesTest, OverwritesWaitForRepairs) {
  const auto overwrite_blocks = [](BlockStore& destination, uint32_t end_block) -> Task<> {
    for (uint32_t block = 1; block + kDamageStride < end_block; block += kDamageStride) {
      const WriteRequest request(block, kDamageStride / 2, 11);
      EXPECT_TRUE((co_await destination.write(kSegment, to_span(request.runs), request.data, {})).is_ok())
          << block;
    }
  };
  TaskScope tasks(process);
  tasks.spawn(overwrite_blocks(*store, block_count));
  size_t repair_count = 0;
  while (!tasks.is_empty()) {
    simulation.run_for(100ms);
    if (!store->get_statistics().is_awaiting_repairs) continue;
    for (const BlockRange& block : store->list_damaged_blocks({}, block_count))
      repair_count += try_write({block.first_block, 1, 10}, kSegment, WriteClass::kRepair).is_ok() ? 1 : 0;
  }
  EXPECT_GT(repair_count, 0U);
}

TEST_F(ExhaustedZonesTest, UnreadableBlocksLeaveSpaceForOverwritesOnAFullDrive) {
  EXPECT_TRUE(overwrite_intact_blocks(11).is_ok());
}

using KnownIssueOfConvertedZones = ConvertedZonesTest;

TEST_F(KnownIssueOfConvertedZones, UnreadableBlocksLeaveSpaceForOverwritesOnAFullDrive) {
  const ErrorCode code = overwrite_intact_blocks(11).get_code();
  ASSERT_TRUE(code == ErrorCode::kOk || code == ErrorCode::kNoSpace);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(code, ErrorCode::kOk), "code");
}

TEST(DamagedSlots, MassCorruptionLeavesSpaceForOverwritesOnAFullDrive) {
  constexpr uint32_t kBlockCount = 3480;
  StoreHarness harness(16 << 20);
  for (uint32_t block = 0; block < kBlockCount; block += 4) harness.write({block, 4, 10});
  harness.simulation.run_for(5s);
  for (uint32_t block = 0; block < kBlockCount; block += 3) {
    harness.read(block);
    harness.disk->flip_bit(harness.disk->statistics.last_read_offset_bytes);
  }
  bool is_written = true;
  for (uint32_t block = 1; block < kBlockCount && is_written; block += 3)
    is_written = harness.try_write({block, 1, 11}).is_ok();
  EXPECT_TRUE(is_written);
}

// A target opens a drive only after it has stored a record there.
class RecurringCorruptionTest : public testing::Test, public StoreHarness {
 public:
  RecurringCorruptionTest() : StoreHarness(64 << 20) {}

  void fill_drive(uint32_t fill_percent) {
    const uint64_t max_count = store->get_statistics().capacity_bytes / kBlockSize * fill_percent / 100;
    while (block_count < max_count && try_write({block_count, 1, version}).is_ok()) ++block_count;
  }
  // Overwrites may fail for lack of space.
  void try_random_overwrites(uint32_t write_count) {
    for (uint32_t index = 0; index < write_count; ++index) {
      const auto block = static_cast<uint32_t>(random.draw_below(block_count - 1));
      if (!try_write({block, 1, ++version}).is_ok() && index > 10) return;
    }
  }
  // Corrupts one in `stride` blocks before each restart. Returns whether records fit after all of them.
  bool can_store_records_after_restarts(uint32_t restart_count, uint32_t stride = 25) {
    simulation.run_for(5s);
    for (uint32_t first_block = 0; first_block < restart_count; ++first_block) {
      for (uint32_t block = first_block % stride; block < block_count; block += stride) {
        if (!read(block).data.empty()) disk->flip_bit(disk->statistics.last_read_offset_bytes);
      }
      try_random_overwrites(220);
      restart();
      for (int count = 0; count < 8; ++count) {
        if (!simulation.run_task(store->put_record("key", std::string(200, 'x'))).is_ok()) return false;
      }
    }
    return true;
  }

  Random random{1};
  uint32_t block_count = 0;
  uint64_t version = 10;
};

TEST_F(RecurringCorruptionTest, FullDriveKeepsLogSpaceForRecords) {
  fill_drive(100);
  EXPECT_TRUE(can_store_records_after_restarts(20));
}

TEST_F(RecurringCorruptionTest, OverwrittenDriveKeepsAFreeZoneForRecords) {
  fill_drive(97);
  try_random_overwrites(block_count);
  EXPECT_TRUE(can_store_records_after_restarts(20));
}

TEST_F(RecurringCorruptionTest, RecordsAndDeletionsFitAfterDamageMarksHaveTakenTheMargins) {
  fill_drive(100);
  try_random_overwrites(block_count);
  ASSERT_TRUE(can_store_records_after_restarts(6));
  for (uint32_t block = 0; block < block_count; ++block) read(block);
  for (int count = 0; count < 100; ++count) {
    if (count % 25 == 0) restart();
    ASSERT_TRUE(simulation.run_task(store->put_record("key", std::string(8000, 'x'))).is_ok()) << count;
  }
  EXPECT_TRUE(simulation.run_task(store->delete_segments(kSegment.group_id, {})).is_ok());
  EXPECT_TRUE(try_write({0, 64, ++version}).is_ok());
}

TEST_F(RecurringCorruptionTest, RecordsFitAfterAllBlocksAreCorrupt) {
  fill_drive(100);
  ASSERT_TRUE(can_store_records_after_restarts(20, 8));
  // A read finds the damage of a block whose mark no checkpoint has saved.
  const size_t saved_count = store->list_damaged_blocks({}, block_count).size();
  for (uint32_t block = 0; block < block_count; ++block) read(block);
  EXPECT_GT(store->list_damaged_blocks({}, block_count).size(), saved_count);
}

TEST_F(EvacuationDamageTest, UnreadableBlocksLeaveSpaceForOverwrites) {
  for (const uint64_t offset : damaged_offsets) disk->make_unreadable(offset);
  for (uint64_t version = 11; version < 15; ++version) ASSERT_TRUE(overwrite_intact_blocks(version).is_ok());
}

// Flipping a bit twice stands for a drive that returns the same wrong bytes for a while.
TEST_F(EvacuationDamageTest, BlocksReturnAfterIdenticalMisreads) {
  for (const uint64_t offset : damaged_offsets) disk->flip_bit(offset);
  for (uint64_t version = 11; version < 15; ++version) {
    ASSERT_TRUE(overwrite_intact_blocks(version).is_ok());
    restart();
  }
  for (uint32_t block = block_count; try_write({block, 4, 15}).is_ok();) block += 4;
  for (const uint64_t offset : damaged_offsets) disk->flip_bit(offset);
  for (uint32_t block = 0; block < block_count; block += kDamageStride)
    ASSERT_TRUE(has_block(block, 10)) << block;
}

}  // namespace
}  // namespace twinblock
