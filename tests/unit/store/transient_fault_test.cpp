// Reads that return wrong bytes from an intact medium.
#include <gtest/gtest-spi.h>

#include "unit/store/store_harness.h"

namespace twinblock {
namespace {

constexpr SegmentId kOtherSegment{kSegment.group_id, 1, kSegment.namespace_id};

class TransientFaultTest : public testing::Test, public StoreHarness {
 public:
  TransientFaultTest() : StoreHarness(16 << 20) {}

  uint64_t find_first_block() const { return find_sector(*disk, ByteSpan(make_block(0, 10)).first(24)); }
  uint64_t find_first_map_page() const {
    const store::MapEntry extent = store::MapEntry::from_run(WriteRequest(0, 1, 10).runs[0]);
    return find_sector(*disk, get_object_bytes(extent).subspan(8), 8);
  }
  void misread(uint64_t offset_bytes, uint32_t read_count) {
    disk->faults.misread_offset_bytes = offset_bytes;
    disk->faults.misread_count = read_count;
  }

  // Leaves block 0 alone in its map page and its zone, and the cache empty.
  void write_isolated_block() {
    write({0, 1, 10});
    write({0, 64, 11}, kOtherSegment);
    write({0, 64, 12, kRunZero}, kOtherSegment);
    simulation.run_for(5s);
    restart();
  }
};

TEST_F(TransientFaultTest, OneBadReadDamagesNeitherBlockNorMapPage) {
  write_isolated_block();
  for (const uint64_t offset_bytes : {find_first_map_page(), find_first_block()}) {
    misread(offset_bytes, 1);
    EXPECT_TRUE(has_block(0, 10));
    EXPECT_EQ(disk->faults.misread_count, 0U);
  }
}

TEST_F(TransientFaultTest, OneBadReadOfTheLastCommitAtAStartLosesNothing) {
  write({0, 1, 10});
  for (const uint64_t offset_bytes : {find_first_block(), find_headers(0, 10)[0]}) {
    misread(offset_bytes, 2);  // The read of the superblocks includes the log.
    restart();
    EXPECT_EQ(disk->faults.misread_count, 0U);
    EXPECT_TRUE(has_block(0, 10));
  }
}

TEST_F(TransientFaultTest, SeveralBadReadsOfTheLastCommitAtAStartLoseNothing) {
  write({0, 1, 10});
  for (const uint64_t offset_bytes : {find_first_block(), find_headers(0, 10)[0]}) {
    if (offset_bytes != find_first_block()) disk->flip_bit(find_headers(0, 10).at(1));
    misread(offset_bytes, offset_bytes == find_first_block() ? 4 : 5);
    restart();
    EXPECT_EQ(disk->faults.misread_count, 0U);
    EXPECT_TRUE(has_block(0, 10));
  }
}

TEST_F(TransientFaultTest, MarkedBlockReturnsWhenItIsIntactAgain) {
  write_isolated_block();
  misread(find_first_block(), UINT32_MAX);
  EXPECT_EQ(read(0).runs.at(0).flags, kRunDamaged);
  write({0, 64, 13, kRunZero}, kOtherSegment);
  simulation.run_for(5s);
  restart();
  EXPECT_EQ(read(0, 1, ReadMode::kMetadata).runs.at(0).flags, kRunDamaged);
  EXPECT_EQ(read(0).runs.at(0).flags, kRunDamaged);
  EXPECT_TRUE(store->get_records().empty());

  misread(0, 0);
  evacuate_zones();
  simulation.run_for(1s);
  EXPECT_TRUE(has_block(0, 10));
  EXPECT_EQ(read(0, 1, ReadMode::kMetadata).runs.at(0).flags, 0U);
}

TEST_F(TransientFaultTest, EvacuationDoesNotCopyABadRead) {
  write_isolated_block();
  misread(find_first_block(), 1);
  evacuate_zones();
  ASSERT_EQ(disk->faults.misread_count, 0U);
  EXPECT_TRUE(has_block(0, 10));
}

TEST_F(TransientFaultTest, EvacuationKeepsABlockThatItCannotRead) {
  write_isolated_block();
  misread(find_first_block(), UINT32_MAX);
  evacuate_zones();
  ASSERT_LT(disk->faults.misread_count, UINT32_MAX);
  EXPECT_FALSE(store->list_damaged_blocks({}, 1).empty());
  restart();
  write({0, 4096, 14, kRunZero}, kOtherSegment);
  for (uint64_t version = 15; version < 150; ++version) write({0, 64, version}, kOtherSegment);
  misread(0, 0);
  EXPECT_TRUE(has_block(0, 10));
}

TEST_F(TransientFaultTest, ReadErrorsInAllZonesFailTheDriveAndDamageNothing) {
  write_isolated_block();
  for (uint64_t offset = 2 * kBlockSize; offset < drive->get_size_bytes(); offset += kBlockSize)
    disk->make_unreadable(offset);
  RunBuffer result;
  EXPECT_EQ(simulation.run_task(store->read({kSegment, 0, 1}, ReadMode::kData, result)).get_code(),
            ErrorCode::kIoError);
  EXPECT_EQ(store->get_statistics().checksum_failure_count, 0U);
}

TEST_F(TransientFaultTest, OneBadReadOfAMapPageInACheckpointLosesNothing) {
  write_isolated_block();
  misread(find_first_map_page(), 1);
  evacuate_zones();
  ASSERT_EQ(disk->faults.misread_count, 0U);
  restart();
  EXPECT_TRUE(has_block(0, 10));
}

TEST_F(TransientFaultTest, CheckpointKeepsNoMapPageWhoseZonesItFrees) {
  write_isolated_block();
  misread(find_first_map_page(), UINT32_MAX);
  std::optional<uint64_t> damaged_generation;
  store->set_damage_callback(
      [&](GroupId /*group_id*/) { damaged_generation = read_superblock().generation; });
  std::shared_ptr<sim::Disk> image;
  disk->write_observer = [&] {
    if (image == nullptr && damaged_generation && read_superblock().generation > *damaged_generation)
      image = disk->clone();
  };
  evacuate_zones();
  ASSERT_NE(image, nullptr);
  stop();
  disk = image;
  ASSERT_TRUE(open().is_ok());
  EXPECT_EQ(read(0, 1, ReadMode::kMetadata).runs.at(0).flags, kRunSuspect);
}

TEST_F(TransientFaultTest, BlockReturnsAfterALongFaultInItsMapPage) {
  write_isolated_block();
  misread(find_first_map_page(), UINT32_MAX);
  ASSERT_EQ(read(0, 1, ReadMode::kMetadata).runs.at(0).flags, kRunSuspect);
  misread(0, 0);
  ASSERT_TRUE(simulation.run_task(store->restore_lost_pages(kSegment.group_id)).is_ok());
  evacuate_zones();
  restart();
  EXPECT_TRUE(has_block(0, 10));
}

TEST_F(TransientFaultTest, BlocksOfALostPageSurviveSpaceReclaim) {
  constexpr uint32_t kBlockCount = 100;
  for (uint32_t block = 0; block < kBlockCount; ++block) {
    write({block, 1, 10});
    write({block * 2, 2, 10}, kOtherSegment);
  }
  simulation.run_for(5s);
  restart();
  read(0, 1, ReadMode::kMetadata);
  misread(disk->statistics.last_read_offset_bytes, UINT32_MAX);
  restart();
  write({50, 1, 11});
  Random random(1);
  uint64_t version = 11;
  const auto overwrite_other_blocks = [&] {
    for (int count = 0; count < 3000; ++count)
      write({static_cast<uint32_t>(random.draw_below(2500)), 2, ++version}, kOtherSegment);
    restart();
  };
  overwrite_other_blocks();
  ASSERT_TRUE(simulation.run_task(store->restore_lost_pages(kSegment.group_id)).is_ok());
  overwrite_other_blocks();
  ASSERT_EQ(read(0).runs.at(0).flags, kRunSuspect);

  misread(0, 0);
  ASSERT_TRUE(simulation.run_task(store->restore_lost_pages(kSegment.group_id)).is_ok());
  EXPECT_EQ(write({1, 1, 9}), WriteOutcome::kSuperseded);
  overwrite_other_blocks();
  for (uint32_t block = 0; block < kBlockCount; ++block)
    EXPECT_TRUE(has_block(block, block == 50 ? 11 : 10)) << block;
}

// The map pages of the first 10,000 blocks of a full drive are damaged.
class LostPages : public testing::Test {
 protected:
  void SetUp() override {
    while (harness.try_write({block_count, 4, 10}).is_ok()) block_count += 4;
    harness.simulation.run_for(5s);
    toggle_fault();
    ASSERT_EQ(harness.read(0, 10000, ReadMode::kMetadata).runs.at(0).flags, kRunSuspect);
  }

  void toggle_fault() {
    harness.stop();
    int page_count = 0;
    for (const uint64_t offset_bytes : harness.disk->list_written_pages()) {
      store::MapEntry extent;
      harness.disk->read_bytes(offset_bytes, std::as_writable_bytes(std::span(&extent, 1)));
      if (extent.version != Version{10, 0} || extent.applied_epoch != 10 || extent.first_block > 10000)
        continue;
      harness.disk->flip_bit(offset_bytes + 100);
      ++page_count;
    }
    EXPECT_GT(page_count, 80);
    harness.restart();
  }

  StoreHarness harness{64 << 20};
  uint32_t block_count = 0;
};

using KnownIssueOfLostPages = LostPages;

TEST_F(KnownIssueOfLostPages, CopyFromAMirrorReplacesAllOfThem) {
  Status status;
  for (uint32_t block = 0; block < 10000 && status.is_ok(); block += 4)
    status = harness.try_write({block, 4, 10}, kSegment, WriteClass::kCatchUp).get_status();
  const bool is_copied = status.is_ok();
  EXPECT_TRUE(is_copied || status.get_code() == ErrorCode::kNoSpace);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_copied), "is_copied");
}

TEST_F(LostPages, FullDriveKeepsAllOfThemWhileWritesLackSpace) {
  uint32_t replaced_count = 0;
  while (harness.try_write({replaced_count, 4, 11}, kSegment, WriteClass::kCatchUp).is_ok())
    replaced_count += 4;
  EXPECT_EQ(harness.try_write({block_count, 4, 11}).get_code(), ErrorCode::kNoSpace);
  toggle_fault();
  EXPECT_TRUE(harness.simulation.run_task(harness.store->put_record("key", "value")).is_ok());
  ASSERT_TRUE(harness.simulation.run_task(harness.store->restore_lost_pages(kSegment.group_id)).is_ok());
  for (uint32_t block = 0; block < block_count; ++block)
    ASSERT_TRUE(harness.has_block(block, block < replaced_count ? 11 : 10)) << block;
  for (uint32_t block = 0; block < block_count; block += 4)
    ASSERT_TRUE(harness.try_write({block, 4, 12}).is_ok());
}

// The file system is full, and the map page of the first blocks is misread.
class FullFileSystemPageTest : public TransientFaultTest {
 public:
  static constexpr uint32_t kBlockCount = 100;

  FullFileSystemPageTest() {
    disk->faults.max_allocated_bytes = 8 << 20;
    for (uint32_t block = 0; block < kBlockCount; block += 4) {
      write({block, 4, 10});
      write({next_block_, 16, 10}, kOtherSegment);
      next_block_ += 16;
    }
    fill_file_system();
    read(0, 1, ReadMode::kMetadata);
    misread(disk->statistics.last_read_offset_bytes, UINT32_MAX);
    restart();
    EXPECT_EQ(read(0).runs.at(0).flags, kRunSuspect);
    fill_file_system();
  }

 private:
  void fill_file_system() {
    while (try_write({next_block_, 4, 10}, kOtherSegment).is_ok()) next_block_ += 4;
    simulation.run_for(5s);
    restart();
  }

  uint32_t next_block_ = 0;
};

TEST_F(FullFileSystemPageTest, BlocksReturnWhenTheFaultEnds) {
  misread(0, 0);
  ASSERT_TRUE(simulation.run_task(store->restore_lost_pages(kSegment.group_id)).is_ok());
  for (uint32_t block = 0; block < kBlockCount; ++block) ASSERT_TRUE(has_block(block, 10)) << block;
}

TEST_F(FullFileSystemPageTest, CopyFromAMirrorFitsAndFreesNoKeptBlock) {
  for (uint32_t block = 0; block < kBlockCount / 2; block += 2)
    ASSERT_TRUE(try_write({block, 2, 10}, kSegment, WriteClass::kCatchUp).is_ok()) << block;
  misread(0, 0);
  ASSERT_TRUE(simulation.run_task(store->restore_lost_pages(kSegment.group_id)).is_ok());
  for (uint32_t block = 0; block < kBlockCount; ++block) ASSERT_TRUE(has_block(block, 10)) << block;
}

TEST_F(FullFileSystemPageTest, CopyWithoutAReserveWaitsForSpaceAndFreesNoKeptBlock) {
  constexpr SegmentId kFiller{GroupId{3}, 0, NamespaceId{3}};
  for (uint32_t block = 0; try_write({block, 1, 10}, kFiller, WriteClass::kRepair).is_ok();) ++block;
  const auto copy_blocks = [&] { return try_write({0, 64, 10}, kSegment, WriteClass::kCatchUp).get_code(); };
  ASSERT_EQ(copy_blocks(), ErrorCode::kNoSpace);
  simulation.run_for(5s);
  ASSERT_EQ(copy_blocks(), ErrorCode::kNoSpace);
  disk->faults.max_allocated_bytes = UINT64_MAX;
  ASSERT_EQ(copy_blocks(), ErrorCode::kOk);
  misread(0, 0);
  ASSERT_TRUE(simulation.run_task(store->restore_lost_pages(kSegment.group_id)).is_ok());
  for (uint32_t block = 0; block < kBlockCount; ++block) ASSERT_TRUE(has_block(block, 10)) << block;
}

TEST_F(FullFileSystemPageTest, CopyFromAMirrorReplacesTheWholePage) {
  for (uint32_t block = 0; block < kBlockCount; block += 2)
    ASSERT_TRUE(try_write({block, 2, 10}, kSegment, WriteClass::kCatchUp).is_ok()) << block;
  restart();
  for (uint32_t block = 0; block < kBlockCount; ++block) ASSERT_TRUE(has_block(block, 10)) << block;
}

TEST_F(TransientFaultTest, LastCommitReturnsAfterAFaultThatOutlastsAStart) {
  write({0, 1, 10});
  misread(find_first_block(), UINT32_MAX);
  restart();
  ASSERT_LT(disk->faults.misread_count, UINT32_MAX);
  for (uint64_t version = 11; version < 200; ++version) {
    write({0, 64, version}, kOtherSegment);
    if (version % 70 == 0) restart();
  }
  const TornBlock block = store->list_torn_blocks(kSegment.group_id).at(0);
  EXPECT_TRUE(simulation.run_task(store->read_torn_data(block)).empty());
  misread(0, 0);
  simulation.run_for(1s);
  EXPECT_TRUE(std::ranges::equal(simulation.run_task(store->read_torn_data(block)), make_block(0, 10)));
}

}  // namespace
}  // namespace twinblock
