// R7 for the two forms of a small commit: data and record written together, and records of a single unit.
#include "unit/store/store_harness.h"

namespace twinblock {
namespace {

constexpr uint32_t kBlockCount = 8;

// Unlike zeros, this content tells an unwritten sector from a damaged one.
void fill_disk_and_format(StoreHarness& harness, uint64_t size_bytes) {
  harness.stop();
  std::vector<uint64_t> words(size_bytes / sizeof(uint64_t));
  std::ranges::generate(words, Random(1));
  std::fill_n(words.begin(), (128 << 10) / sizeof(uint64_t), 0);
  harness.disk->write_bytes(0, std::as_bytes(std::span(words)));
  harness.format();
}

class UnorderedCommitTest : public testing::Test, public StoreHarness {
 public:
  UnorderedCommitTest() : StoreHarness(4 << 20) {
    fill_disk_and_format(*this, 4 << 20);
    for (uint32_t block = 0; block < 8; ++block) write({block, 1, 1});
    simulation.run_for(5ms);
    previous_disk = disk->clone();
    write({0, 1, 2});
    EXPECT_EQ(get_metric("unordered_commits_total"), 1);
    data_offset = find_data(0, 2);
  }

  void revert_sector(uint64_t offset_bytes) {
    Buffer sector(kSectorSize);
    previous_disk->read_bytes(offset_bytes, sector);
    disk->write_bytes(offset_bytes, sector);
  }

  std::shared_ptr<sim::Disk> previous_disk;
  uint64_t data_offset = 0;
};

TEST_F(UnorderedCommitTest, OneUnwrittenSectorDropsTheCommit) {
  revert_sector(data_offset + 3 * kSectorSize);
  for (int count = 0; count < 2; ++count) {
    restart();
    EXPECT_TRUE(has_block(0, 1));
    EXPECT_EQ(store->get_statistics().commit_sequence, 8U);
    EXPECT_EQ(store->get_statistics().discarded_record_count, 0U);
  }
}

TEST_F(UnorderedCommitTest, ZeroedDataIsTorn) {
  disk->write_bytes(data_offset, std::array<std::byte, kBlockSize>{});
  restart();
  EXPECT_TRUE(read(0).runs.at(0).has_flag(kRunTorn));
}

TEST_F(UnorderedCommitTest, PartOfASuccessorProvesThatTheDataWasDurable) {
  ASSERT_TRUE(simulation.run_task(store->put_record("key", std::string(2000, 'x'))).is_ok());
  const uint64_t successor_offset = find_headers(0, 2).back() + kSectorSize;
  for (uint64_t index = 1; index < 16; ++index) revert_sector(successor_offset + index * kSectorSize);
  revert_sector(data_offset);
  restart();
  EXPECT_TRUE(read(0).runs.at(0).has_flag(kRunTorn));
}

TEST_F(UnorderedCommitTest, TakesOneDeviceLatencyUnlessCommitsAreOrdered) {
  std::vector<Duration> durations;
  for (const bool has_ordered_commits : {false, true}) {
    options.has_ordered_commits = has_ordered_commits;
    restart();
    const TimePoint start = process.get_time();
    for (uint32_t block = 0; block < 200; ++block) write({block, 1, 3 + durations.size()});
    durations.push_back(process.get_time() - start);
    EXPECT_EQ(get_metric("unordered_commits_total") == 0, has_ordered_commits);
  }
  EXPECT_LT(durations[0], durations[1] * 0.85);
}

TEST(UnorderedCommit, WritesOverZerosAreOrdered) {
  StoreHarness harness(16 << 20);
  for (uint32_t block = 0; block < 50; ++block) harness.write({block, 1, 1});
  EXPECT_EQ(harness.get_metric("unordered_commits_total"), 0);
}

// A third of the slots have zeros, and the content of the others is not durable when the store opens.
TEST(UnorderedCommit, PowerLossTearsNoBlockWhateverTheSlotsHeld) {
  StoreHarness harness(4 << 20);
  harness.stop();
  const uint64_t zone_size_bytes = harness.read_superblock().geometry.zone_size_bytes;
  const Buffer content = make_block(1000, 1);
  std::vector<DriveWrite> writes;
  for (uint64_t offset_bytes = 3 * zone_size_bytes; offset_bytes < 4 << 20; offset_bytes += kBlockSize) {
    if (offset_bytes / kBlockSize % 3 != 0) writes.push_back({offset_bytes, content});
  }
  ASSERT_TRUE(harness.simulation.run_task(harness.disk->open(harness.process)->write(writes)).is_ok());
  ASSERT_TRUE(harness.open().is_ok());
  std::vector<std::shared_ptr<sim::Disk>> images;
  harness.disk->write_observer = [&] { images.push_back(harness.disk->clone()); };
  for (uint64_t version = 2; version < 60; ++version) {
    harness.write({0, 2, version});
    harness.simulation.run_for(1ms);
  }
  ASSERT_GT(harness.get_metric("unordered_commits_total"), 5);
  for (size_t index = 0; index < 8 * images.size(); ++index) {
    harness.stop();
    harness.disk = images[index / 8]->clone();
    harness.disk->lose_power(sim::Disk::PowerLoss::kRandomPages);
    ASSERT_TRUE(harness.open().is_ok());
    ASSERT_TRUE(std::ranges::all_of(harness.read(0, 2).runs, &BlockRun::has_data)) << index;
  }
}

class SingleUnitRecordTest : public testing::Test, public StoreHarness {
 public:
  SingleUnitRecordTest() : StoreHarness(256 << 20, {.has_single_unit_records = true}, kBlockSize) {
    write({0, 1, 1});
    write({1, 1, 2});
    record_offset = find_headers(1, 2).front();
  }

  void zero_record() { disk->write_bytes(record_offset, std::array<std::byte, kBlockSize>{}); }

  uint64_t record_offset = 0;
};

TEST_F(SingleUnitRecordTest, CommitOfOneBlockWritesTwoUnits) {
  const uint64_t written_bytes = disk->statistics.written_bytes;
  for (uint32_t block = 2; block < 12; ++block) write({block, 1, 1});
  EXPECT_EQ(disk->statistics.written_bytes - written_bytes, 10 * 2 * kBlockSize);
}

TEST_F(SingleUnitRecordTest, DamagedSectorHasNoEffect) {
  disk->flip_bit(record_offset);
  restart();
  EXPECT_TRUE(has_block(1, 2));
}

TEST_F(SingleUnitRecordTest, DamagedLastUnitIsAnUnknownTail) {
  zero_record();
  restart();
  EXPECT_EQ(store->get_statistics().discarded_record_count, 1U);
}

TEST_F(SingleUnitRecordTest, EachKindOfSuccessorReplacesADamagedUnit) {
  const std::shared_ptr<sim::Disk> image = disk->clone();
  const std::vector<std::function<void()>> successor_writers{
      [this] { write({2, 1, 3}); }, [this] { write({2, 100, 3}); }, [this] { simulation.run_for(200ms); },
      [this] {
        EXPECT_TRUE(simulation.run_task(store->put_record("key", std::string(250000, 'x'))).is_ok());
      }};
  for (const auto& write_successor : successor_writers) {
    stop();
    disk = image->clone();
    restart();
    write_successor();
    const uint64_t commit_sequence = store->get_statistics().commit_sequence;
    zero_record();
    restart();
    EXPECT_TRUE(has_block(0, 1) && has_block(1, 2));
    EXPECT_EQ(store->get_statistics().commit_sequence, commit_sequence);
    EXPECT_EQ(store->get_statistics().discarded_record_count, 0U);
  }
}

// Concurrent small writes on a drive that reuses its space, with a power loss and damage at each drive write.
// The parameters are the write unit and has_single_unit_records.
class SmallCommitFaultTest : public testing::TestWithParam<std::pair<uint32_t, bool>>, public StoreHarness {
 public:
  using Versions = std::array<uint64_t, kBlockCount>;
  struct Image {
    std::shared_ptr<sim::Disk> disk;
    Versions acknowledged_versions;
  };

  SmallCommitFaultTest()
      : StoreHarness(4 << 20, {.log_size_bytes = 256 << 10, .has_single_unit_records = GetParam().second},
                     GetParam().first) {}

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
    for (uint32_t block = 0; block < kBlockCount; ++block) tasks.spawn(write_versions(block, 6));
    simulation.run_task(tasks.wait_for_all());
    disk->write_observer = {};
    unordered_count += get_metric("unordered_commits_total");
  }

  // Hits what the last writes have changed, or the page after that.
  void damage_unit(const sim::Disk& previous_disk) {
    std::vector<uint64_t> page_offsets;
    std::ranges::set_difference(disk->list_written_pages(), disk->list_unchanged_pages(previous_disk),
                                std::back_inserter(page_offsets));
    if (page_offsets.empty()) return;
    const uint32_t unit_bytes = GetParam().first;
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
    ASSERT_TRUE(!is_reported || damage_count > (GetParam().second ? 0U : 1U));
    for (uint32_t block = 0; block < kBlockCount && !is_reported; ++block) {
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
  double unordered_count = 0;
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
  EXPECT_GT(unordered_count, 50);
}

INSTANTIATE_TEST_SUITE_P(Layouts, SmallCommitFaultTest,
                         testing::Values(std::pair(kSectorSize, false), std::pair(kBlockSize, false),
                                         std::pair(kBlockSize, true)));

}  // namespace
}  // namespace twinblock
