#include "unit/store/stored_images.h"

namespace twinblock {
namespace {

// The log has two records of one block each. The parameter is the format version.
class UnreadableSectorTest : public testing::TestWithParam<uint32_t>, public StoreHarness {
 public:
  UnreadableSectorTest() : StoreHarness(16 << 20) {
    if (GetParam() == store::kSingleCopyFormatVersion) {
      load_image(*this, kSingleCopyRelease, "two_writes");
      return;
    }
    write({0, 1, 1});
    write({1, 1, 2});
    stop();
  }

  uint64_t get_log_offset() const { return read_superblock().geometry.get_zone_offset(1); }
  uint64_t get_unused_log_offset() const { return find_headers(1, 2).back() + 2 * kBlockSize; }
  void make_large_area_unreadable(uint64_t start_offset) {
    for (uint64_t offset = 0; offset < 10 * kBlockSize; offset += kSectorSize)
      disk->make_unreadable(start_offset + offset);
  }
  uint64_t count_unknown_tails() const { return store->get_statistics().discarded_record_count; }
};

// metadata_copy_test.cpp has these cases for the format with two copies.
using UnreadableSingleCopyTest = UnreadableSectorTest;

INSTANTIATE_TEST_SUITE_P(Formats, UnreadableSectorTest,
                         testing::Values(store::kSingleCopyFormatVersion, store::kFormatVersion));
INSTANTIATE_TEST_SUITE_P(Formats, UnreadableSingleCopyTest, testing::Values(store::kSingleCopyFormatVersion));

TEST_P(UnreadableSectorTest, UnusedSectorOrOneSuperblockHasNoEffect) {
  for (const uint64_t offset_bytes :
       std::vector<uint64_t>{0, kBlockSize, 3 * kBlockSize, get_unused_log_offset()}) {
    disk->make_unreadable(offset_bytes);
    ASSERT_TRUE(open().is_ok()) << offset_bytes;
    EXPECT_TRUE(has_block(0, 1) && has_block(1, 2));
    EXPECT_EQ(count_unknown_tails(), 0U);
  }
}

TEST_P(UnreadableSectorTest, LargeUnusedAreaInTheLogHasNoEffect) {
  make_large_area_unreadable(get_unused_log_offset());
  ASSERT_TRUE(open().is_ok());
  EXPECT_TRUE(has_block(0, 1) && has_block(1, 2));
  EXPECT_EQ(count_unknown_tails(), 0U);
}

TEST_P(UnreadableSectorTest, LargeAreaOverTheLastRecordsIsNotOverwritten) {
  const auto original = disk;
  for (const uint64_t offset : {get_log_offset(), find_headers(1, 2)[0]}) {
    stop();
    disk = original->clone();
    make_large_area_unreadable(offset);
    disk->write_observer = [] { ADD_FAILURE() << "opening wrote to the drive"; };
    EXPECT_EQ(open().get_code(), ErrorCode::kIoError);
  }
}

TEST_P(UnreadableSectorTest, DataSectorAffectsOnlyItsBlock) {
  disk->make_unreadable(find_data(0, 1) + kSectorSize);
  ASSERT_TRUE(open().is_ok());
  EXPECT_EQ(read(0).runs.at(0).flags, kRunDamaged);
  EXPECT_TRUE(has_block(1, 2));
}

TEST_P(UnreadableSectorTest, EverySectorOfACheckpointedStoreAffectsOnlyItsContent) {
  ASSERT_TRUE(open().is_ok());
  const SegmentId other_segment{kSegment.group_id, 1000};
  write({0, 1, 3}, other_segment);
  write({2, 1, 4});
  write({2, 1, 5, kRunZero});
  simulation.run_for(5s);
  stop();
  const store::Superblock superblock = read_superblock();
  ASSERT_GT(superblock.generation, 0U);
  const auto original = disk;
  std::array<uint32_t, 3> affecting_sector_counts{};
  for (const uint64_t page_offset : original->list_written_pages()) {
    for (uint64_t offset = page_offset; offset < page_offset + kBlockSize; offset += kSectorSize) {
      stop();
      disk = original->clone();
      disk->make_unreadable(offset);
      ASSERT_TRUE(open().is_ok()) << offset;
      affecting_sector_counts[0] += has_block(0, 1) ? 0 : 1;
      affecting_sector_counts[1] += has_block(1, 2) ? 0 : 1;
      affecting_sector_counts[2] += has_block(0, 3, other_segment) ? 0 : 1;
    }
  }
  // The sectors of the block and of its map page.
  for (const uint32_t count : affecting_sector_counts) EXPECT_EQ(count, 2 * kBlockSize / kSectorSize);
}

TEST_P(UnreadableSectorTest, LargeUnreadableAreaAffectsOnlyItsBlocks) {
  ASSERT_TRUE(open().is_ok());
  write({100, 32, 3});
  for (uint32_t block = 100; block < 132; ++block)
    disk->make_unreadable(find_sector(*disk, make_block(block, 3)));
  for (const BlockRun& run : read(100, 32).runs) EXPECT_EQ(run.flags, kRunDamaged);
  EXPECT_TRUE(has_block(0, 1));
}

TEST_P(UnreadableSectorTest, SlowRetriesDoNotCountAsOneHungIo) {
  ASSERT_TRUE(open().is_ok());
  write({100, 16, 3});
  for (uint32_t block = 100; block < 116; ++block)
    disk->make_unreadable(find_sector(*disk, make_block(block, 3)));
  disk->faults.extra_read_latency = 1s;
  const auto read_blocks = [](BlockStore& source) -> Task<> {
    RunBuffer result;
    std::ignore = co_await source.read({kSegment, 100, 16}, ReadMode::kData, result);
  };
  TaskScope tasks(process);
  tasks.spawn(read_blocks(*store));
  std::optional<TimePoint> previous_start;
  for (int check_count = 0; check_count < 4; ++check_count) {
    simulation.run_for(3s);
    const std::optional<TimePoint> start = store->get_statistics().oldest_drive_io_start;
    EXPECT_GT(start, std::exchange(previous_start, start));
  }
}

TEST_P(UnreadableSectorTest, RepeatedTransientErrorsDamageNoBlock) {
  ASSERT_TRUE(open().is_ok());
  disk->faults.failing_read_count = 3;
  EXPECT_TRUE(has_block(0, 1));
}

TEST_P(UnreadableSectorTest, EvacuationKeepsTheBlockBeforeAnUnreadableOne) {
  ASSERT_TRUE(open().is_ok());
  write({2, 1, 3});
  write({3, 1, 4});
  disk->make_unreadable(find_data(1, 2));
  if (GetParam() == store::kFormatVersion) {
    evacuate_zones();
  } else {
    // Only a full drive evacuates every log zone with garbage.
    for (uint32_t block = 200; try_write({block, 16, 10}).is_ok();) block += 16;
    ASSERT_GT(get_metric("evacuated_bytes_total"), 0);
  }
  EXPECT_EQ(store->list_damaged_blocks({}, 2).size(), 1U);
  EXPECT_TRUE(has_block(0, 1) && has_block(2, 3) && has_block(3, 4));
  EXPECT_EQ(read(1).runs.at(0).flags, kRunDamaged);
}

TEST_P(UnreadableSectorTest, DataSectorOfTheLastCommitMakesItsBlockTorn) {
  disk->make_unreadable(find_data(1, 2) + kSectorSize);
  ASSERT_TRUE(open().is_ok());
  EXPECT_TRUE(read(1).runs.at(0).has_flag(kRunTorn));
  EXPECT_EQ(count_unknown_tails(), 0U);
}

TEST_P(UnreadableSingleCopyTest, LastHeaderIsNotTakenForTheEndOfTheLog) {
  disk->make_unreadable(find_headers(1, 2)[0]);
  ASSERT_TRUE(open().is_ok());
  restart();
  EXPECT_TRUE(has_block(0, 1));
  EXPECT_EQ(count_unknown_tails(), 1U);
}

TEST_P(UnreadableSingleCopyTest, EarlierHeaderIsNotTakenForTheEndOfTheLog) {
  disk->make_unreadable(get_log_offset());
  EXPECT_EQ(open().get_code(), ErrorCode::kDataLoss);
  disk->write_bytes(get_log_offset(), std::array<std::byte, kSectorSize>{});
  EXPECT_EQ(open().get_code(), ErrorCode::kDataLoss);
}

TEST_P(UnreadableSectorTest, DriveWithUnreadableSuperblocksIsNotBlank) {
  disk->erase_content();
  disk->make_unreadable(0);
  disk->make_unreadable(kBlockSize);
  EXPECT_EQ(open().get_code(), ErrorCode::kIoError);
}

}  // namespace
}  // namespace twinblock
