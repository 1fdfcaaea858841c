// R7: opening keeps a last record whose entries it cannot read, and a later call applies it.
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

}  // namespace
}  // namespace twinblock
