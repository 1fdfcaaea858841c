// R7: opening keeps a last record whose entries it cannot read, and a later call applies it.
#include <gtest/gtest-spi.h>

#include "unit/store/store_harness.h"

namespace twinblock {
namespace {

class UnknownTailTest : public testing::Test, public StoreHarness {
 public:
  UnknownTailTest() : StoreHarness(16 << 20) { write({0, 2, 1}); }

  // Ends the log with one record that has a write and a record change.
  void write_last_record() {
    const auto write_block = [](BlockStore& destination) -> Task<> {
      const WriteRequest request(0, 1, 10, kRunUnsettled);
      std::ignore = co_await destination.write(kSegment, to_span(request.runs), request.data, {});
    };
    TaskScope tasks(process);
    tasks.spawn(write_block(*store));
    put_record("unreadable");
    simulation.run_for(1ms);
    commit_sequence = store->get_statistics().commit_sequence;
    data_offset = find_data(0, 10);
    header_offsets = find_headers(0, 10);
  }
  void put_record(const std::string& value) {
    ASSERT_TRUE(simulation.run_task(store->put_record("key", value)).is_ok());
  }
  void toggle_fault() {
    stop();
    for (const uint64_t header_offset : header_offsets)
      disk->flip_bit(header_offset + sizeof(store::RecordHeader));
    restart();
  }
  Result<uint64_t> restore_tail(TailAction action = TailAction::kApply) {
    return simulation.run_task(store->restore_unknown_tail([=](const SegmentId&) { return action; }));
  }

  uint64_t commit_sequence = 0;
  uint64_t data_offset = 0;
  std::vector<uint64_t> header_offsets;
};

TEST_F(UnknownTailTest, LastCommitReturnsAfterAFaultInBothCopiesOfItsEntries) {
  write_last_record();
  toggle_fault();
  EXPECT_EQ(restore_tail().get_code(), ErrorCode::kDataLoss);
  // More than the size of the drive.
  for (uint64_t version = 1; version < 100; ++version) write({0, 64, version}, {GroupId{2}});
  EXPECT_TRUE(has_block(0, 1));
  toggle_fault();
  EXPECT_EQ(store->get_statistics().discarded_record_count, 1U);
  ASSERT_EQ(store->find_unknown_tail(), commit_sequence - 1);
  EXPECT_EQ(*restore_tail(), commit_sequence);
  store->erase_unknown_tail();
  simulation.run_for(2s);
  restart();
  EXPECT_EQ(list_versions(0), (std::vector<uint64_t>{10, 1}));
  EXPECT_EQ(store->get_records().at("key"), "unreadable");
  EXPECT_FALSE(store->find_unknown_tail());
}

TEST_F(UnknownTailTest, PowerLossWhileOpeningKeepsTheRecordAndCountsItOnce) {
  write_last_record();
  std::vector<std::shared_ptr<sim::Disk>> images;
  disk->write_observer = [&] { images.push_back(disk->clone()); };
  toggle_fault();
  for (size_t index = 0; index < 4 * images.size(); ++index) {
    stop();
    disk = images[index / 4]->clone();
    disk->lose_power(static_cast<sim::Disk::PowerLoss>(index % 4));
    restart();
    toggle_fault();
    EXPECT_EQ(store->get_statistics().discarded_record_count, 1U);
    ASSERT_TRUE(restore_tail().is_ok()) << index;
    EXPECT_TRUE(has_block(0, 10) && has_block(1, 1));
  }
}

TEST_F(UnknownTailTest, ChangesNothingUnlessAllEntriesCanBeApplied) {
  write_last_record();
  toggle_fault();
  toggle_fault();
  EXPECT_EQ(restore_tail(TailAction::kRefuse).get_code(), ErrorCode::kRetry);
  disk->flip_bit(data_offset);
  EXPECT_EQ(restore_tail().get_code(), ErrorCode::kDataLoss);
  disk->flip_bit(data_offset);
  EXPECT_TRUE(store->get_records().empty());
  put_record("later");
  write_and_checkpoint();
  EXPECT_EQ(restore_tail().get_code(), ErrorCode::kRetry);
  EXPECT_EQ(store->get_records().at("key"), "later");
}

TEST_F(UnknownTailTest, OmitsTheWritesOfAGroupThatHasRecoveredWithoutThem) {
  write_last_record();
  toggle_fault();
  toggle_fault();
  EXPECT_TRUE(restore_tail(TailAction::kOmit).is_ok());
  EXPECT_TRUE(has_block(0, 1));
}

// One zone in the middle of the log tail reads as zeros, so nothing names the zone of the later records.
TEST(ZeroedLogZone, OpeningFailsAndKeepsTheLaterRecords) {
  constexpr uint32_t kBlockCount = 50;
  StoreHarness harness(16 << 20, {}, kBlockSize);
  for (uint32_t block = 0; block < kBlockCount; ++block) harness.write({block, 1, 10});
  harness.stop();
  const uint64_t zone_size_bytes = harness.read_superblock().geometry.zone_size_bytes;
  const uint64_t offset_bytes = harness.find_headers(20, 10).front() / zone_size_bytes * zone_size_bytes;
  Buffer content(zone_size_bytes);
  harness.disk->read_bytes(offset_bytes, content);
  const auto write_zone = [&](ByteSpan bytes) {
    harness.stop();
    const std::unique_ptr<Drive> drive = harness.disk->open(harness.process);
    ASSERT_TRUE(harness.simulation.run_task(drive->write_durably(offset_bytes, bytes)).is_ok());
  };
  Buffer zeros(zone_size_bytes);
  std::ranges::fill(zeros, std::byte{});
  write_zone(zeros);
  EXPECT_EQ(harness.open().get_code(), ErrorCode::kDataLoss);
  write_zone(content);
  harness.restart();
  for (uint32_t block = 0; block < kBlockCount; ++block) ASSERT_TRUE(harness.has_block(block, 10)) << block;
}

using KnownIssueOfUnknownTails = UnknownTailTest;

TEST_F(KnownIssueOfUnknownTails, CommitThatDeletesASegmentIsRestored) {
  const auto delete_group = [](BlockStore& destination) -> Task<> {
    std::ignore = co_await destination.delete_segments(GroupId{2}, std::nullopt);
  };
  write({0, 1, 1}, {GroupId{2}, 0, NamespaceId{2}});
  TaskScope tasks(process);
  tasks.spawn(delete_group(*store));
  write_last_record();
  toggle_fault();
  toggle_fault();
  ASSERT_TRUE(store->find_unknown_tail());
  const Status status = restore_tail().get_status();
  const bool is_restored = status.is_ok();
  EXPECT_TRUE(is_restored || status.get_message().ends_with("cannot be applied late"))
      << status.get_message();
  EXPECT_TRUE(has_block(0, is_restored ? 10 : 1));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_restored), "is_restored");
}

}  // namespace
}  // namespace twinblock
