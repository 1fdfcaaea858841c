#include "store/disk_format.h"
#include "unit/store/stored_images.h"

namespace twinblock {
namespace {

class BlockStoreTest : public testing::Test, public StoreHarness {
 public:
  BlockStoreTest() : StoreHarness(16 << 20) {}

  static Task<> write_ignoring_result(BlockStore& store, WriteRequest request) {
    std::ignore =
        co_await store.write(kSegment, to_span(request.runs), request.data, WriteClass::kForeground);
  }
};

TEST_F(BlockStoreTest, IdentifiesBlankForeignAndNewerDrives) {
  EXPECT_EQ(store->get_identity().drive_uuid, "drive-1");
  EXPECT_EQ(simulation.run_task(read_drive_identity(*drive))->cluster_id, "cluster-1");
  EXPECT_EQ(simulation.run_task(format_drive(process, *drive, {}, {}, false)).get_code(),
            ErrorCode::kAlreadyExists);
  stop();
  for (const uint64_t offset : {0U, kBlockSize})
    disk->flip_bit(offset + offsetof(store::Superblock, format_version), 2);
  EXPECT_EQ(open().get_code(), ErrorCode::kUnsupportedVersion);
  disk->erase_content();
  EXPECT_EQ(open().get_code(), ErrorCode::kNotFound);
  disk->write_bytes(65536, to_bytes("another file system"));
  EXPECT_EQ(open().get_code(), ErrorCode::kDataLoss);
  EXPECT_EQ(simulation.run_task(format_drive(process, *drive, {}, {}, false)).get_code(),
            ErrorCode::kAlreadyExists);
}

TEST(InterruptedFormat, LeavesASmallDriveBlankOrFormatted) {
  for (const uint32_t alignment_bytes : {kSectorSize, kBlockSize}) {
    StoreHarness harness(16 << 20, {}, alignment_bytes);
    harness.stop();
    harness.disk->write_bytes(0, std::array<std::byte, size_t{2} * kBlockSize>{});
    EXPECT_EQ(harness.open().get_code(), ErrorCode::kDataLoss) << "a drive that was opened is not blank";
    harness.disk->erase_content();
    std::vector<std::shared_ptr<sim::Disk>> images;
    harness.disk->write_observer = [&] { images.push_back(harness.disk->clone()); };
    harness.format();
    harness.disk->write_observer = {};
    for (size_t index = 0; index < 4 * images.size(); ++index) {
      harness.stop();
      harness.disk = images[index / 4]->clone();
      harness.disk->lose_power(static_cast<sim::Disk::PowerLoss>(index % 4));
      const Status status = harness.open();
      EXPECT_TRUE(status.is_ok() || status.get_code() == ErrorCode::kNotFound) << status.get_message();
    }
  }
}

TEST_F(BlockStoreTest, FormattingAgainHidesTheOldLog) {
  write({0, 4, 1});
  store.reset();
  EXPECT_TRUE(simulation.run_task(format_drive(process, *drive, {"drive-2", "cluster-1"}, {}, true)).is_ok());
  restart();
  EXPECT_TRUE(read(0, 4).runs.empty());
}

TEST_F(BlockStoreTest, ConcurrentWritesShareOneDurableWriteAndReadNothing) {
  write_and_checkpoint();
  uint64_t version = 10;
  // A record ends at the end of its zone, so this starts a new zone: until a write takes a second commit.
  for (uint64_t commit_count = 0; commit_count < 2;) {
    commit_count = store->get_statistics().commit_count;
    write({2000, 7, ++version});
    commit_count = store->get_statistics().commit_count - commit_count;
  }
  simulation.run_for(10ms);
  const sim::DiskStatistics before = disk->statistics;
  TaskScope tasks(process);
  // Slightly out of order, as on a shared attachment.
  for (uint32_t index = 0; index < 4; ++index)
    tasks.spawn(write_ignoring_result(*store, {index * 200, 1, version + 10 - index}));
  simulation.run_task(tasks.wait_for_all());
  EXPECT_EQ(disk->statistics.write_count, before.write_count + 2);  // The data and its record.
  EXPECT_EQ(disk->statistics.read_count, before.read_count);
  EXPECT_EQ(disk->statistics.sync_count, before.sync_count);
}

TEST_F(BlockStoreTest, StartedWritesAreDurableAfterOneWait) {
  const auto try_start_write = [&](const WriteRequest& request) {
    return store->try_start_write(kSegment, to_span(request.runs), request.data);
  };
  write({0, 1, 5});
  EXPECT_FALSE(try_start_write({0, 1, 4}));
  EXPECT_TRUE(try_start_write({1, 1, 6}) && try_start_write({2, 1, 7}));
  EXPECT_TRUE(simulation.run_task(store->wait_for_started_writes()).is_ok());
  restart();
  EXPECT_TRUE(has_block(0, 5) && has_block(1, 6) && has_block(2, 7));
}

TEST_F(BlockStoreTest, ColdReadTakesTwoDeviceReads) {
  write_and_checkpoint();
  const uint64_t initial_count = disk->statistics.read_count;
  EXPECT_TRUE(has_block(700, 10));
  EXPECT_EQ(disk->statistics.read_count, initial_count + 2);
}

TEST_F(BlockStoreTest, MetadataReadStopsAtTheRunLimit) {
  for (uint32_t block = 0; block < 2560; block += 64) write({block, 64, 1});
  const RunBuffer result = read(0, kMaxSegmentBlockCount, ReadMode::kMetadata);
  EXPECT_EQ(result.runs.size(), kMaxRunCount);
  EXPECT_EQ(result.covered_block_count, kMaxRunCount);
}

TEST_F(BlockStoreTest, SettlesBecomeDurableWithoutAnotherWrite) {
  const WriteRequest request(0, 2, 1, kRunUnsettled);
  write(request);
  const uint64_t commit_sequence = store->get_statistics().commit_sequence;
  store->settle(kSegment, to_span(request.runs).first(1));
  simulation.run_for(300ms);
  restart();
  EXPECT_EQ(store->list_unsettled({.group_id = kSegment.group_id}),
            (std::vector<BlockRange>{{kSegment, 1, 1}}));
  EXPECT_EQ(store->get_statistics().commit_sequence, commit_sequence);
}

TEST_F(BlockStoreTest, UsageOfGroupsAndNamespacesIsTheSumOfTheirSegments) {
  const auto check_usage = [&](size_t expected_namespace_count) {
    uint64_t group_bytes = 0;
    for (const NamespaceUsage& usage : store->list_namespaces(kSegment.group_id)) {
      uint64_t namespace_bytes = 0;
      for (const SegmentId& segment : store->list_segments(kSegment.group_id, usage.namespace_id))
        namespace_bytes += store->get_used_bytes(segment);
      EXPECT_EQ(usage.used_bytes, namespace_bytes);
      group_bytes += namespace_bytes;
    }
    EXPECT_EQ(store->get_group_used_bytes(kSegment.group_id), group_bytes);
    EXPECT_EQ(store->list_namespaces(kSegment.group_id).size(), expected_namespace_count);
  };
  for (const uint32_t index : {0, 7})
    ASSERT_TRUE(try_write({0, 3, 1, kRunUnsettled}, {kSegment.group_id, index, NamespaceId{2}}).is_ok());
  EXPECT_EQ(store->get_group_used_bytes(kSegment.group_id), 6 * kBlockSize);
  write_and_checkpoint();
  check_usage(2);
  write({0, 4, 1000, kRunZero});
  restart();
  check_usage(2);
  EXPECT_EQ(store->list_unsettled({kSegment.group_id, NamespaceId{2}}).size(), 2);
  ASSERT_TRUE(simulation.run_task(store->delete_segments(kSegment.group_id, NamespaceId{2})).is_ok());
  check_usage(1);
  EXPECT_TRUE(store->list_unsettled({kSegment.group_id, NamespaceId{2}}).empty());
}

TEST_F(BlockStoreTest, ListsUnsettledWriteThatWaitsForMetadata) {
  write_and_checkpoint();
  TaskScope tasks(process);
  tasks.spawn(write_ignoring_result(*store, {5, 1, 9, kRunUnsettled}));
  EXPECT_EQ(store->list_unsettled({.group_id = kSegment.group_id}).size(), 1U);
  tasks.cancel_all();
  EXPECT_TRUE(simulation.run_task(store->drain()).is_ok());
  EXPECT_TRUE(has_block(5, 10));
}

TEST_F(BlockStoreTest, FailedSyncFailsEveryLaterOperation) {
  write({0, 1, 1});
  disk->faults.failing_sync_count = 1;
  EXPECT_EQ(try_write({1, 1, 2}).get_code(), ErrorCode::kIoError);
  EXPECT_EQ(try_write({2, 1, 3}).get_code(), ErrorCode::kIoError);
  RunBuffer result;
  EXPECT_EQ(simulation.run_task(store->read({kSegment, 0, 1}, ReadMode::kData, result)).get_code(),
            ErrorCode::kIoError);
  EXPECT_EQ(simulation.run_task(store->put_record("key", "value")).get_code(), ErrorCode::kIoError);
  restart();
  EXPECT_TRUE(has_block(0, 1));
}

TEST_F(BlockStoreTest, ReportsHungDrive) {
  write({0, 1, 1});
  disk->faults.is_hung = true;
  TaskScope tasks(process);
  tasks.spawn(write_ignoring_result(*store, {1, 1, 2}));
  simulation.run_for(3s);
  EXPECT_GT(process.get_time() - store->get_statistics().oldest_drive_io_start.value(), 2s);
}

TEST_F(BlockStoreTest, DamagedBlockIsReportedAndRepairedByItsOwnVersion) {
  write_and_checkpoint();
  ASSERT_EQ(corrupt_block(*disk, 1, 10), 1);
  const RunBuffer result = read(0, 3);
  EXPECT_EQ(result.runs[1].flags, kRunDamaged);
  EXPECT_EQ(result.runs[1].version.major, 10U);
  EXPECT_TRUE(std::ranges::equal(ByteSpan(result.data).subspan(kBlockSize), make_block(2, 10)));
  EXPECT_EQ(write({1, 1, 9}), WriteOutcome::kSuperseded);
  EXPECT_EQ(write({1, 1, 10}), WriteOutcome::kApplied);
  EXPECT_TRUE(has_block(1, 10));
}

TEST_F(BlockStoreTest, TransientReadErrorDamagesNothing) {
  write_and_checkpoint();
  disk->faults.failing_read_count = 1;
  EXPECT_TRUE(has_block(1, 10));
}

TEST_F(BlockStoreTest, UnreadableDriveFailsInsteadOfLosingBlocks) {
  write_and_checkpoint();
  EXPECT_TRUE(has_block(0, 10));
  disk->faults.failing_read_count = 1000;
  RunBuffer result;
  EXPECT_EQ(simulation.run_task(store->read({kSegment, 0, 8}, ReadMode::kData, result)).get_code(),
            ErrorCode::kIoError);
  disk->faults.failing_read_count = 0;
  restart();
  EXPECT_TRUE(has_block(1, 10));
}

TEST_F(BlockStoreTest, DamagedMapPageMakesItsBlocksSuspect) {
  write_and_checkpoint();
  ASSERT_GE(corrupt_map_page(*disk, 0), 1);
  int callback_count = 0;
  store->set_damage_callback([&](GroupId group_id) { callback_count += group_id == kSegment.group_id; });
  EXPECT_EQ(try_write({3, 1, 5}).get_code(), ErrorCode::kDataLoss);
  EXPECT_EQ(read(3).runs.at(0).flags, kRunSuspect);
  EXPECT_TRUE(has_block(1000, 10));
  write({3, 1, 5});
  write({4, 1, 0, kRunZero});
  for (uint32_t block = 2000; block < 2256; block += 64) write({block, 64, 11});
  simulation.run_for(5s);
  EXPECT_EQ(callback_count, 1);
  restart();
  EXPECT_TRUE(has_block(3, 5));
  EXPECT_TRUE(read(4).runs.empty());
  EXPECT_EQ(read(5).runs.at(0).flags, kRunSuspect);
}

TEST_F(BlockStoreTest, DamagedMapPagesLeakNoSpace) {
  write_and_checkpoint();
  const uint64_t expected_bytes = store->get_statistics().used_bytes;
  // Together these pages refer to more blocks than the drive has.
  for (int round = 0; round < 70; ++round) {
    ASSERT_GE(corrupt_map_page(*disk, 0), 1);
    ASSERT_EQ(read(0).runs.at(0).flags, kRunSuspect);
    write_and_checkpoint();
    write({2000, 1, 100U + round, kRunZero});  // Starts a checkpoint.
    simulation.run_for(5s);
    restart();
    ASSERT_EQ(store->get_statistics().used_bytes, expected_bytes);
  }
  for (uint32_t block = 0; block < 1024; ++block) ASSERT_TRUE(has_block(block, 10));
}

TEST_F(BlockStoreTest, DamagedDataOfTheLastWriteIsNotMistakenForATornWrite) {
  write({0, 1, 1});
  write({0, 1, 2});
  simulation.run_for(300ms);
  ASSERT_EQ(corrupt_block(*disk, 0, 2), 1);
  restart();
  EXPECT_EQ(read(0).runs.at(0).flags, kRunDamaged);
}

TEST_F(BlockStoreTest, CountsEachUnknownTailDurably) {
  uint64_t expected_count = 0;
  for (const size_t offset_bytes :
       {offsetof(store::RecordHeader, salt), offsetof(store::RecordHeader, record_sequence),
        sizeof(store::RecordHeader)}) {
    write({0, 1, expected_count + 1});
    stop();
    const std::vector<uint64_t> headers = find_headers(0, expected_count + 1);
    disk->write_bytes(headers.at(1), std::array<std::byte, kSectorSize>{});
    disk->flip_bit(headers[0] + offset_bytes);
    disk->flip_bit(headers[0] + offsetof(store::RecordHeader, next_zone));
    restart();
    restart();
    EXPECT_TRUE(read(0).runs.empty());
    EXPECT_EQ(store->get_statistics().discarded_record_count, ++expected_count);
  }
  write_and_checkpoint();
  restart();
  EXPECT_EQ(store->get_statistics().discarded_record_count, expected_count);
}

TEST_F(BlockStoreTest, DamagedLogRecordRefusesToOpen) {
  load_image(*this, kSingleCopyRelease, "two_writes");
  disk->flip_bit(read_superblock().geometry.get_zone_offset(1) + sizeof(store::RecordHeader));
  EXPECT_EQ(open().get_code(), ErrorCode::kDataLoss);
}

TEST_F(BlockStoreTest, SurvivesOneDamagedSuperblockButNotADamagedCheckpoint) {
  write_and_checkpoint();
  for (const uint64_t offset : {0U, kBlockSize}) {
    disk->flip_bit(offset + offsetof(store::Superblock, log_start));
    restart();
    EXPECT_TRUE(has_block(0, 10));
  }
  disk->flip_bit(store::get_offset_bytes(read_superblock().checkpoint_sector) + 100);
  disk->flip_bit(store::get_offset_bytes(read_superblock().checkpoint_copy_sector) + 100);
  EXPECT_EQ(open().get_code(), ErrorCode::kDataLoss);
}

TEST(StoreRestart, ReadsZoneSummariesInsteadOfTheDataOfALongTail) {
  constexpr uint32_t kBlockCount = 60'000;
  StoreHarness harness(uint64_t{16} << 30, {}, kBlockSize);
  // Scattered discards add map pages, which lengthen the tail.
  for (uint32_t block = 0; block < kMaxSegmentBlockCount;) {
    WriteRequest request;
    for (uint32_t count = 0; count < kMaxRunCount; ++count, block += 2) request.add(block, 1, 1, kRunZero);
    harness.write(request, {GroupId{2}, 0, NamespaceId{2}});
  }
  harness.simulation.run_for(5s);
  for (uint32_t block = 0; block < kBlockCount; block += 4) harness.write({block, 4, 2});
  ASSERT_GT(harness.get_metric("log_tail_bytes"), 200 << 20);

  harness.stop();
  const uint64_t initial_bytes = harness.disk->statistics.read_bytes;
  ASSERT_TRUE(harness.open().is_ok());
  EXPECT_LT(harness.disk->statistics.read_bytes - initial_bytes, 50U << 20);
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    for (uint32_t block = 0; block < kBlockCount; block += 7) ASSERT_TRUE(harness.has_block(block, 2));
    harness.restart();
  }
}

TEST_F(BlockStoreTest, RejectsOversizedRecordAndUndersizedDrive) {
  EXPECT_EQ(simulation.run_task(store->put_record("key", std::string(1 << 20, 'x'))).get_code(),
            ErrorCode::kInvalidArgument);
  const auto small_disk = simulation.create_disk("small", 1 << 20);
  EXPECT_EQ(simulation.run_task(format_drive(process, *small_disk->open(process), {}, {}, true)).get_code(),
            ErrorCode::kInvalidArgument);
}

}  // namespace
}  // namespace twinblock
