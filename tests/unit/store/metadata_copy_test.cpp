// The second copies of log entries and checkpoint pages.
#include "unit/store/store_harness.h"

namespace twinblock {
namespace {

enum class Damage : uint8_t { kUnreadable, kZeroed, kFlipped };

// The parameters are the sector size and the kind of damage.
class MetadataCopyTest : public testing::TestWithParam<std::tuple<uint32_t, Damage>>, public StoreHarness {
 public:
  MetadataCopyTest() : StoreHarness(16 << 20, {}, get_sector_size()) {}

  static uint32_t get_sector_size() { return std::get<uint32_t>(GetParam()); }
  void damage_sector(uint64_t offset_bytes) {
    const Damage damage = std::get<Damage>(GetParam());
    if (damage == Damage::kUnreadable) disk->make_unreadable(offset_bytes);
    if (damage == Damage::kZeroed) disk->write_bytes(offset_bytes, std::vector<std::byte>(get_sector_size()));
    if (damage == Damage::kFlipped) disk->flip_bit(offset_bytes + 1);
  }
  void put_record(const std::string& key, size_t size_bytes) {
    ASSERT_TRUE(simulation.run_task(store->put_record(key, std::string(size_bytes, 'x'))).is_ok());
  }
  void verify_metadata() {
    simulation.run_task(store->verify_recovery_metadata([](size_t) -> Task<> { co_return; }));
  }
};

TEST_P(MetadataCopyTest, NoSectorOfTheLogOrTheCheckpointIsNeeded) {
  put_record("checkpointed", 3 * kBlockSize);
  write({0, 1, 1});
  ASSERT_TRUE(simulation.run_task(store->delete_segments(kSegment.group_id, {})).is_ok());
  simulation.run_for(5s);
  ASSERT_GT(read_superblock().generation, 0U);
  put_record("logged", 5000);
  simulation.run_for(200ms);  // Appends an empty record.
  constexpr uint32_t kBlockCount = 30;
  write({0, kBlockCount, 2});
  const uint64_t commit_sequence = store->get_statistics().commit_sequence;
  const auto records = store->get_records();
  stop();
  const auto original = disk;
  for (const uint64_t page_offset : original->list_written_pages()) {
    for (uint64_t offset = page_offset; offset < page_offset + kBlockSize; offset += get_sector_size()) {
      SCOPED_TRACE(offset);
      stop();
      disk = original->clone();
      damage_sector(offset);
      ASSERT_TRUE(open().is_ok());
      ASSERT_EQ(store->get_statistics().commit_sequence, commit_sequence);
      ASSERT_EQ(store->get_records(), records);
      const RunBuffer result = read(0, kBlockCount);
      ASSERT_EQ(std::ranges::count(result.runs, Version{2, 0}, &BlockRun::version), kBlockCount);
      size_t intact_bytes = result.data.size();
      for (const TornBlock& block : store->list_torn_blocks(kSegment.group_id))
        intact_bytes += simulation.run_task(store->read_torn_data(block)).size();
      ASSERT_GE(intact_bytes, (kBlockCount - 1) * kBlockSize);
      ASSERT_GE(result.data.size(), (kBlockCount - 4) * kBlockSize);
    }
  }
}

TEST_P(MetadataCopyTest, OpeningAndTheScrubReplaceADamagedCopy) {
  write_and_checkpoint();
  uint64_t version = 10;
  for (const bool is_checkpoint : {false, true}) {
    for (const size_t copy_index : {0, 1}) {
      write({0, 1, ++version});
      write({1, 1, version});
      const store::Superblock superblock = read_superblock();
      const std::vector checkpoint_offsets{store::get_offset_bytes(superblock.checkpoint_sector),
                                           store::get_offset_bytes(superblock.checkpoint_copy_sector)};
      const std::vector offsets = is_checkpoint ? checkpoint_offsets : find_headers(0, version);
      damage_sector(offsets[copy_index]);
      copy_index == 0 ? restart() : verify_metadata();
      simulation.run_for(100ms);
      damage_sector(offsets[1 - copy_index]);
      ASSERT_TRUE(open().is_ok());
      EXPECT_TRUE(has_block(0, version));
      EXPECT_EQ(store->get_statistics().discarded_record_count, 0U);
    }
  }
}

TEST_P(MetadataCopyTest, RecordWithoutAnIntactCopyIsNotTakenForTheEndOfTheLog) {
  write({0, 1, 1});
  write({1, 1, 2});
  stop();
  for (const uint64_t offset_bytes : find_headers(0, 1)) damage_sector(offset_bytes);
  EXPECT_EQ(open().get_code(), ErrorCode::kDataLoss);
}

TEST_P(MetadataCopyTest, CopyOfALaterHeaderShowsThatTheLogContinues) {
  write({0, 1, 1});
  write({1, 1, 2});
  stop();
  for (const uint64_t offset_bytes : find_headers(0, 1)) damage_sector(offset_bytes);
  damage_sector(find_headers(1, 2)[0]);
  EXPECT_EQ(open().get_code(), ErrorCode::kDataLoss);
}

TEST_P(MetadataCopyTest, LastRecordWithoutAnIntactCopyCountsOnceAsAnUnknownTail) {
  write({0, 1, 1});
  stop();
  const std::vector<uint64_t> headers = find_headers(0, 1);
  disk->flip_bit(headers.at(1));
  damage_sector(headers[0]);
  restart();
  restart();
  EXPECT_TRUE(read(0).runs.empty());
  EXPECT_EQ(store->get_statistics().discarded_record_count, 1U);
}

INSTANTIATE_TEST_SUITE_P(Faults, MetadataCopyTest,
                         testing::Combine(testing::Values(kSectorSize, kBlockSize),
                                          testing::Values(Damage::kUnreadable, Damage::kZeroed,
                                                          Damage::kFlipped)));

TEST(MetadataCopy, KeepsTheSizeLimitOfRecords) {
  StoreHarness harness(16 << 20, {}, kBlockSize);
  for (size_t size_bytes = 24 << 10; size_bytes <= 32 << 10; size_bytes += 256) {
    const std::string value(size_bytes - 1, 'x');
    ASSERT_TRUE(harness.simulation.run_task(harness.store->put_record("k", value)).is_ok());
    harness.restart();
    ASSERT_EQ(harness.store->get_records().at("k"), value);
  }
}

}  // namespace
}  // namespace twinblock
