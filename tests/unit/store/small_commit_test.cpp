// R7 for small commits, also for the two forms that only release 1.2.0 has written: data and record written
// together, and records of a single unit.
#include "unit/store/stored_images.h"

namespace twinblock {
namespace {

constexpr uint32_t kCommitBlockCount = 8;

TEST(SmallCommit, LostDataWriteIsTorn) {
  StoreHarness harness(4 << 20);
  for (uint64_t version = 1; version <= 2000; ++version) harness.write({0, 1, version});
  harness.simulation.run_for(5ms);
  const std::shared_ptr<sim::Disk> previous_disk = harness.disk->clone();
  harness.write({0, 1, 10'000});
  const uint64_t offset_bytes = harness.find_data(0, 10'000);
  Buffer block(kBlockSize);
  previous_disk->read_bytes(offset_bytes, block);
  harness.disk->write_bytes(offset_bytes, block);
  harness.restart();
  EXPECT_TRUE(harness.read(0).runs.at(0).has_flag(kRunTorn));
}

// The last record has a single unit, and was written together with block 2, which replaces version 2,000.
class EarlierCommitFormTest : public testing::Test, public StoreHarness {
 public:
  static constexpr uint64_t kVersion = 10'000;

  EarlierCommitFormTest() : StoreHarness(store::kMinDriveSize) {
    load_image(*this, "version-4", "small_commits");
    record_offset = find_headers(2, kVersion).front();
    store::LogEntry entry;
    disk->read_bytes(record_offset + sizeof(store::LogSectorHeader),
                     std::as_writable_bytes(std::span(&entry, 1)));
    data_offset = store::get_offset_bytes(entry.extent.get_sector());
    disk->read_bytes(data_offset, previous_content);
    disk->write_bytes(data_offset, make_block(2, kVersion));
  }

  void revert_data_sector(size_t index) {
    disk->write_bytes(data_offset + index * kSectorSize,
                      ByteSpan(previous_content).subspan(index * kSectorSize, kSectorSize));
  }
  void zero_unit(uint64_t offset_bytes) {
    disk->write_bytes(offset_bytes, std::array<std::byte, kBlockSize>{});
  }

  uint64_t record_offset = 0;
  uint64_t data_offset = 0;
  Buffer previous_content = Buffer(kBlockSize);
};

TEST_F(EarlierCommitFormTest, OneUnwrittenSectorDropsTheCommit) {
  revert_data_sector(3);
  const uint64_t commit_sequence = read_record_header(record_offset).commit_sequence;
  for (int count = 0; count < 2; ++count) {
    restart();
    EXPECT_TRUE(has_block(2, 2000));
    EXPECT_EQ(store->get_statistics().commit_sequence, commit_sequence - 1);
    EXPECT_EQ(store->get_statistics().discarded_record_count, 0U);
  }
}

TEST_F(EarlierCommitFormTest, ZeroedDataIsTorn) {
  zero_unit(data_offset);
  restart();
  EXPECT_TRUE(read(2).runs.at(0).has_flag(kRunTorn));
}

TEST_F(EarlierCommitFormTest, PartOfASuccessorProvesThatTheDataWasDurable) {
  const store::RecordHeader header = read_record_header(record_offset);
  Buffer successor;
  store::LogSectorCodec(read_superblock())
      .encode_record(record_offset + kBlockSize,
                     {.next_zone = header.next_zone,
                      .salt = header.salt,
                      .record_sequence = header.record_sequence + 1,
                      .commit_sequence = header.commit_sequence + 1,
                      .has_copy = 1},
                     std::vector<store::LogEntry>(40), successor);
  disk->write_bytes(record_offset + kBlockSize, ByteSpan(successor).first(kSectorSize));
  revert_data_sector(0);
  restart();
  EXPECT_TRUE(read(2).runs.at(0).has_flag(kRunTorn));
}

TEST_F(EarlierCommitFormTest, DamagedSuccessorMayProveThatTheDataWasDurable) {
  zero_unit(record_offset + kBlockSize);
  revert_data_sector(0);
  restart();
  EXPECT_TRUE(read(2).runs.at(0).has_flag(kRunTorn));
}

TEST_F(EarlierCommitFormTest, DamagedSectorHasNoEffect) {
  disk->flip_bit(record_offset);
  restart();
  EXPECT_TRUE(has_block(2, kVersion));
}

TEST_F(EarlierCommitFormTest, DamagedLastUnitIsAnUnknownTailThatALaterStartRestores) {
  Buffer unit(kBlockSize);
  disk->read_bytes(record_offset, unit);
  zero_unit(record_offset);
  restart();
  EXPECT_EQ(store->get_statistics().discarded_record_count, 1U);
  simulation.run_for(5s);
  disk->write_bytes(record_offset, unit);
  restart();
  ASSERT_TRUE(simulation
                  .run_task(store->restore_unknown_tail(
                      [](const SegmentId& /*segment*/) { return TailAction::kApply; }))
                  .is_ok());
  EXPECT_TRUE(has_block(2, kVersion));
}

TEST_F(EarlierCommitFormTest, DamagedUnitOfANewRecordHasNoEffect) {
  restart();
  simulation.run_for(1s);
  EXPECT_EQ(read_superblock().geometry.has_single_unit_records, 0);
  write({3, 1, kVersion});
  zero_unit(find_headers(3, kVersion).front());
  restart();
  EXPECT_TRUE(has_block(2, kVersion) && has_block(3, kVersion));
  EXPECT_EQ(store->get_statistics().discarded_record_count, 0U);
}

// Concurrent small writes on a drive that reuses its space, with a power loss and damage at each drive write.
// The parameter is the write unit.
class SmallCommitFaultTest : public testing::TestWithParam<uint32_t>, public StoreHarness {
 public:
  using Versions = std::array<uint64_t, kCommitBlockCount>;
  struct Image {
    std::shared_ptr<sim::Disk> disk;
    Versions acknowledged_versions;
  };

  SmallCommitFaultTest() : StoreHarness(4 << 20, {.log_size_bytes = 256 << 10}, GetParam()) {}

  // One writer for each block.
  Task<> write_versions(uint32_t block, uint32_t count) {
    for (; count > 0; --count) {
      co_await sleep_for(process, Duration(random.draw_below(4'000'000)));
      const WriteRequest request(block, 1, ++last_version, kRunUnsettled);
      EXPECT_TRUE((co_await store->write(kSegment, to_span(request.runs), request.data, {})).is_ok());
      acknowledged_versions.at(block) = request.runs[0].version.major;
      store->settle(kSegment, to_span(request.runs));
    }
  }

  void record_images() {
    images.clear();
    disk->write_observer = [this] { images.push_back({disk->clone(), acknowledged_versions}); };
    TaskScope tasks(process);
    for (uint32_t block = 0; block < kCommitBlockCount; ++block) tasks.spawn(write_versions(block, 6));
    simulation.run_task(tasks.wait_for_all());
    disk->write_observer = {};
  }

  // Hits what the last writes have changed, or the page after that.
  void damage_unit(const sim::Disk& previous_disk) {
    std::vector<uint64_t> page_offsets;
    std::ranges::set_difference(disk->list_written_pages(), disk->list_unchanged_pages(previous_disk),
                                std::back_inserter(page_offsets));
    if (page_offsets.empty()) return;
    const uint32_t unit_bytes = GetParam();
    const uint64_t offset_bytes = (page_offsets[random.draw_below(page_offsets.size())] +
                                   random.draw_below(kBlockSize / unit_bytes + 1) * unit_bytes) %
                                  (4 << 20);
    const uint64_t kind = random.draw_below(3);
    if (kind == 0) disk->flip_bit(offset_bytes + random.draw_below(unit_bytes));
    if (kind == 1) disk->write_bytes(offset_bytes, std::vector<std::byte>(unit_bytes));
    if (kind == 2) disk->make_unreadable(offset_bytes);
  }

  void restore_image(size_t index, size_t damage_count) {
    stop();
    disk = images[index].disk->clone();
    disk->lose_power(static_cast<sim::Disk::PowerLoss>(random.draw_below(4)));
    for (size_t count = 0; count < damage_count; ++count)
      damage_unit(*images[std::max<size_t>(index, 4) - 4].disk);
    acknowledged_versions = images[index].acknowledged_versions;
  }

  // What an opening has returned must survive the next power loss too.
  void open_and_check(size_t damage_count) {
    const bool is_reported = !open().is_ok() || store->get_statistics().discarded_record_count > 0;
    ASSERT_TRUE(!is_reported || damage_count > 1);
    for (uint32_t block = 0; block < kCommitBlockCount && !is_reported; ++block) {
      const RunBuffer result = read(block);
      const BlockRun run = result.runs.empty() ? BlockRun{.flags = kRunZero} : result.runs[0];
      if (damage_count > 0 && run.has_flag(kRunSuspect)) continue;
      ASSERT_GE(run.version.major, acknowledged_versions.at(block));
      if (result.runs.empty() || (damage_count > 0 && run.has_flag(kRunDamaged))) continue;
      ASSERT_TRUE(has_block(block, run.version.major));
      acknowledged_versions.at(block) = run.version.major;
    }
  }

  void check_image(size_t index, size_t damage_count) {
    SCOPED_TRACE(fmt::format("image {} with {} damaged units", index, damage_count));
    restore_image(index, damage_count);
    std::vector<std::shared_ptr<sim::Disk>> opening_images;
    disk->write_observer = [&] { opening_images.push_back(disk->clone()); };
    open_and_check(damage_count);
    disk->write_observer = {};
    stop();
    if (!opening_images.empty() && random.draw_below(2) == 0) {
      disk = opening_images[random.draw_below(opening_images.size())];
      acknowledged_versions = images[index].acknowledged_versions;
    }
    disk->lose_power();
    open_and_check(damage_count);
  }

  // --gtest_random_seed=N explores further.
  Random random{static_cast<uint64_t>(GTEST_FLAG_GET(random_seed))};
  Versions acknowledged_versions{};
  uint64_t last_version = 0;
  std::vector<Image> images;
};

TEST_P(SmallCommitFaultTest, NeverUndoesAnAcknowledgedWriteSilently) {
  for (int round = 0; round < 12; ++round) {
    SCOPED_TRACE(round);
    record_images();
    for (size_t index = 0; index < 2 * images.size() && !HasFailure(); ++index)
      check_image(index / 2, index % 2 == 0 ? 0 : 1 + random.draw_below(3));
    ASSERT_FALSE(HasFailure());
    // The next round continues after a crash of the process, or after a power loss.
    const size_t index = images.size() - 1 - random.draw_below(8);
    restore_image(index, 0);
    if (round % 2 == 0) disk = images[index].disk;
    open_and_check(0);
  }
}

INSTANTIATE_TEST_SUITE_P(Layouts, SmallCommitFaultTest, testing::Values(kSectorSize, kBlockSize));

}  // namespace
}  // namespace twinblock
