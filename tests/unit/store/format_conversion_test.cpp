// Opening converts the drives of earlier releases. tests/fixtures/drives/write_images.cpp has their content.
#include "protocol/version_set.h"
#include "unit/store/stored_images.h"

namespace twinblock {
namespace {

// The parameter is the release that has written the images.
class FormatConversionTest : public testing::TestWithParam<std::string_view>, public StoreHarness {
 public:
  FormatConversionTest() : StoreHarness(store::kMinDriveSize) {}

  // Checks the converted store, and the store after each kind of power loss at each write of the conversion.
  void convert_through_power_losses(const std::function<void()>& check_content) {
    std::vector<std::shared_ptr<sim::Disk>> images;
    disk->write_observer = [&] { images.push_back(disk->clone()); };
    open_and_check(check_content);
    disk->write_observer = {};
    if (HasFailure()) return;
    const uint64_t commit_sequence = store->get_statistics().commit_sequence;
    const sim::DiskFaults faults = disk->faults;
    ASSERT_GE(images.size(), 3U);
    for (size_t index = 0; index < 4 * images.size() && !HasFailure(); ++index) {
      SCOPED_TRACE(index);
      stop();
      disk = images[index / 4]->clone();
      disk->faults = faults;
      disk->lose_power(static_cast<sim::Disk::PowerLoss>(index % 4));
      open_and_check(check_content);
      ASSERT_EQ(store->get_statistics().commit_sequence, commit_sequence);
    }
  }

  void open_and_check(const std::function<void()>& check_content) {
    const Status status = open();
    ASSERT_TRUE(status.is_ok()) << status.get_message();
    simulation.run_for(200ms);
    EXPECT_EQ(read_superblock().format_version, store::kFormatVersion);
    EXPECT_TRUE(read_superblock().generation == 0 || read_superblock().get_checkpoint_copy_count() == 2);
    EXPECT_EQ(store->get_statistics().discarded_record_count, 0U);
    EXPECT_EQ(store->get_statistics().invalid_slot_count, 0U);
    check_content();
  }

  uint32_t count_intact_blocks(uint32_t first_block, uint32_t end_block,
                               const std::function<uint64_t(uint32_t)>& get_version) {
    uint32_t count = 0;
    for (uint32_t block = first_block; block < end_block; ++block)
      count += has_block(block, get_version(block)) ? 1 : 0;
    return count;
  }

  void check_checkpointed_content() {
    EXPECT_EQ(count_intact_blocks(1, 1024, [](uint32_t block) { return block == 1 ? 11 : 10; }), 1023U);
    EXPECT_TRUE(has_block(2001, 3));
    EXPECT_EQ(read(1, 3000, ReadMode::kUnsettled).runs.size(), 3U);
    EXPECT_EQ(read(3000, 100).runs.at(0).version.major, 4U);
    EXPECT_EQ(store->get_records().at("key"), "value");
  }

  uint32_t get_filled_block_count() const { return std::stoul(store->get_records().at("block_count")); }

  void overwrite_blocks(uint32_t block_count) {
    Random random(1);
    for (uint64_t version = 20; version < 2000; ++version) {
      const WriteRequest request(random.draw_below(block_count), 1, version, kRunUnsettled);
      ASSERT_TRUE(try_write(request).is_ok()) << version;
      store->settle(kSegment, to_span(request.runs));
    }
  }
};

// Release 1.0.0 lists no torn blocks, and lets discards take the space that overwrites need.
using LaterFormatConversionTest = FormatConversionTest;

INSTANTIATE_TEST_SUITE_P(Releases, FormatConversionTest,
                         testing::Values("1.0.0", "7ba0b0d", "1.1.0", "1.2.0", "version-4"));
INSTANTIATE_TEST_SUITE_P(Releases, LaterFormatConversionTest,
                         testing::Values("7ba0b0d", "1.1.0", "1.2.0", "version-4"));

TEST_P(FormatConversionTest, KeepsTheCheckpointAndTheLogTail) {
  load_image(*this, GetParam(), "checkpoint");
  convert_through_power_losses([this] {
    check_checkpointed_content();
    EXPECT_TRUE(has_block(0, 12));
    EXPECT_EQ(list_versions(0), (std::vector<uint64_t>{12, 10}));
  });
}

TEST(StoredImage, Version3KeepsVersionListsAndReceivedVersions) {
  StoreHarness harness(store::kMinDriveSize);
  load_image(harness, "1.2.0", "version_lists");
  ASSERT_TRUE(harness.open().is_ok());
  EXPECT_EQ(harness.list_versions(5), (std::vector<uint64_t>{23, 22, 21, 10}));
  for (const uint64_t token : {21, 22, 23})
    EXPECT_TRUE(harness.store->get_received_versions(kSegment.group_id).contains({token, 2}));
}

TEST(StoredImage, Version4DropsAnInterruptedCommitAndRepeatsASingleUnitRecord) {
  StoreHarness harness(store::kMinDriveSize);
  load_image(harness, "version-4", "small_commits");
  const std::vector<uint64_t> offsets = harness.find_headers(0, 10'000);
  ASSERT_EQ(offsets.size(), 4U);
  harness.disk->write_bytes(offsets.front(), std::array<std::byte, kBlockSize>{});
  ASSERT_TRUE(harness.open().is_ok());
  EXPECT_TRUE(harness.has_block(0, 10'000) && harness.has_block(1, 10'000) && harness.has_block(2, 2000));
  EXPECT_EQ(harness.store->get_statistics().discarded_record_count, 0U);
}

TEST(StoredImage, Version4KeepsAnInterruptedCommitWithTheOnlyCopyOfItsPredecessor) {
  StoreHarness harness(store::kMinDriveSize);
  load_image(harness, "version-4", "small_commits");
  harness.disk->write_bytes(harness.find_headers(1, 10'000).front(), std::array<std::byte, kBlockSize>{});
  for (int count = 0; count < 2; ++count) {
    harness.restart();
    EXPECT_TRUE(harness.has_block(1, 10'000) && harness.read(2).runs.at(0).has_flag(kRunTorn));
  }
}

TEST_P(LaterFormatConversionTest, KeepsATornBlock) {
  load_image(*this, GetParam(), "torn_block");
  EXPECT_EQ(read_superblock().format_version == store::kTornBlocksFormatVersion,
            GetParam() == kSingleCopyRelease);
  convert_through_power_losses([this] {
    check_checkpointed_content();
    EXPECT_TRUE(read(0).runs.at(0).has_flag(kRunTorn));
  });
  ASSERT_TRUE(simulation.run_task(store->roll_back_commits_after(0)).is_ok());
  EXPECT_TRUE(has_block(0, 10));
}

TEST_P(FormatConversionTest, FullDriveKeepsAllBlocksAndAcceptsOverwrites) {
  for (const std::string_view name : {"full_512", "full_4096"}) {
    load_image(*this, GetParam(), name);
    convert_through_power_losses([this] {
      const uint32_t count = get_filled_block_count();
      EXPECT_EQ(count_intact_blocks(0, count, [](uint32_t block) { return block % 3 == 0 ? 12 : 10; }),
                count);
    });
    EXPECT_EQ(try_write({get_filled_block_count(), 1, 20}).get_code(), ErrorCode::kNoSpace);
    overwrite_blocks(get_filled_block_count());
  }
}

TEST_P(FormatConversionTest, DriveOnAFullFileSystemOpensAndStoresRecords) {
  load_image(*this, GetParam(), "full_file_system");
  disk->faults.max_allocated_bytes = disk->get_allocated_bytes();
  convert_through_power_losses([this] {
    const uint32_t count = get_filled_block_count();
    EXPECT_EQ(count_intact_blocks(0, count, [](uint32_t /*block*/) { return 10; }), count);
  });
  for (int count = 0; count < 200; ++count)
    ASSERT_TRUE(simulation.run_task(store->put_record("key", std::string(1000, 'x'))).is_ok());
  EXPECT_TRUE(simulation.run_task(store->delete_segments(kSegment.group_id, {})).is_ok());
}

TEST_P(LaterFormatConversionTest, LeavesTheRepairReserveOfADriveThatIsFullOfDiscards) {
  load_image(*this, GetParam(), "full_of_discards");
  open_and_check([this] { check_checkpointed_content(); });
  simulation.run_for(5s);
  EXPECT_TRUE(try_write({1024, 16, 2}, kSegment, WriteClass::kRepair).is_ok());
  overwrite_blocks(1024);
}

TEST_P(FormatConversionTest, DriveThatIsFullOfDiscardsCanDeleteThem) {
  load_image(*this, GetParam(), "full_of_discards");
  open_and_check([this] { check_checkpointed_content(); });
  ASSERT_TRUE(simulation.run_task(store->delete_segments(GroupId{2}, {})).is_ok());
  overwrite_blocks(1024);
}

TEST_P(FormatConversionTest, WritesGetASecondCopyOfTheirEntries) {
  load_image(*this, GetParam(), "two_writes");
  open_and_check([] {});
  disk->make_unreadable(read_superblock().geometry.get_zone_offset(1));
  open_and_check([this] { EXPECT_TRUE(has_block(0, 1) && has_block(1, 2)); });
}

TEST_P(FormatConversionTest, FirstRecordOfAnEmptyDriveGetsASecondCopy) {
  load_image(*this, GetParam(), "only_record");
  open_and_check([] {});
  disk->make_unreadable(read_superblock().geometry.get_zone_offset(1));
  open_and_check([this] { EXPECT_EQ(store->get_records().at("key"), "value"); });
}

}  // namespace
}  // namespace twinblock
