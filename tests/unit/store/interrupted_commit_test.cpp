// Opening tells a commit that a power loss has interrupted from the corruption of a completed one.
#include "unit/store/stored_images.h"

namespace twinblock {
namespace {

class InterruptedCommitTest : public testing::Test, public StoreHarness {
 public:
  InterruptedCommitTest() : StoreHarness(16 << 20) { write({0, 1, 1}); }

  // Leaves the data and only the first `written_count` of the two copies of the record. Returns their
  // offsets.
  std::vector<uint64_t> interrupt_write(uint64_t version, size_t written_count) {
    write({0, 1, version});
    stop();
    std::vector<uint64_t> offsets = find_headers(0, version);
    Buffer stamp;
    for (const uint64_t offset_bytes : std::span(offsets).subspan(written_count)) {
      store::LogSectorCodec(read_superblock()).encode_stamps(offset_bytes, kSectorSize, stamp);
      disk->write_bytes(offset_bytes, stamp);
    }
    return offsets;
  }
};

TEST_F(InterruptedCommitTest, TornWriteLeavesThePreviousContentAtEachOffsetOfAZone) {
  for (uint64_t version = 1; version < 300; version += 2) {
    const uint64_t commit_sequence = store->get_statistics().commit_sequence;
    const std::vector<uint64_t> offsets = interrupt_write(version + 1, 0);
    ASSERT_EQ(corrupt_block(*disk, 0, version + 1), 1);
    restart();
    disk->flip_bit(offsets[0]);
    restart();
    EXPECT_TRUE(has_block(0, version));
    EXPECT_EQ(store->get_statistics().commit_sequence, commit_sequence);
    EXPECT_EQ(store->get_statistics().discarded_record_count, 0U);
    write({0, 1, version + 2});
  }
}

TEST_F(InterruptedCommitTest, WriteThatAnOpeningHasKeptIsNotDroppedLater) {
  interrupt_write(2, 1);
  restart();
  ASSERT_TRUE(has_block(0, 2));
  ASSERT_EQ(corrupt_block(*disk, 0, 2), 1);
  restart();
  EXPECT_TRUE(read(0).runs.at(0).has_flag(kRunTorn));
}

constexpr uint64_t kWatermarkOffset = 4 * kBlockSize;

TEST_F(InterruptedCommitTest, ZeroedWatermarkOfVersion2ProvesNothing) {
  load_image(*this, "1.1.0", "two_writes");
  ASSERT_EQ(corrupt_block(*disk, 1, 2), 1);
  disk->write_bytes(kWatermarkOffset, std::array<std::byte, kSectorSize>{});
  restart();
  EXPECT_TRUE(read(1).runs.at(0).has_flag(kRunTorn));
}

// R7: no power loss damages the watermark, so a mirror without a witness must not disprove the torn write.
TEST_F(InterruptedCommitTest, DamagedWatermarkOfVersion2IsNoSignOfAPowerLoss) {
  load_image(*this, "1.1.0", "two_writes");
  ASSERT_EQ(corrupt_block(*disk, 1, 2), 1);
  disk->flip_bit(kWatermarkOffset);
  restart();
  ASSERT_TRUE(read(1).runs.at(0).has_flag(kRunTorn));
  EXPECT_TRUE(store->get_statistics().has_found_watermark);
}

TEST_F(InterruptedCommitTest, TornWriteAboveTheWatermarkOfVersion2IsDropped) {
  load_image(*this, "1.1.0", "two_writes");
  ASSERT_EQ(corrupt_block(*disk, 1, 2), 1);
  const uint32_t checksum =
      compute_crc32c(get_object_bytes(std::array<uint64_t, 3>{read_superblock().salt, 1, 1}));
  disk->write_bytes(kWatermarkOffset, get_object_bytes(std::array<uint64_t, 3>{1, 1, checksum | 1}));
  for (int count = 0; count < 2; ++count) {
    restart();
    EXPECT_TRUE(has_block(0, 1) && read(1).runs.empty());
    EXPECT_EQ(store->get_statistics().discarded_record_count, 0U);
  }
}

TEST_F(InterruptedCommitTest, ZeroedRecordBelowTheWatermarkOfVersion2IsAnUnknownTail) {
  load_image(*this, "1.1.0", "two_writes");
  for (const uint64_t offset_bytes : find_headers(1, 2))
    disk->write_bytes(offset_bytes, std::array<std::byte, kSectorSize>{});
  restart();
  restart();
  EXPECT_TRUE(has_block(0, 1));
  EXPECT_EQ(store->get_statistics().discarded_record_count, 1U);
}

TEST_F(InterruptedCommitTest, UnknownTailOfVersion2IsRestoredAfterTheConversion) {
  load_image(*this, "1.1.0", "two_writes");
  const std::vector<uint64_t> offsets = find_headers(1, 2);
  for (int count = 0; count < 2; ++count) {
    stop();
    for (const uint64_t offset_bytes : offsets) disk->flip_bit(offset_bytes);
    restart();
  }
  ASSERT_TRUE(read(1).runs.empty());
  EXPECT_TRUE(
      simulation.run_task(store->restore_unknown_tail([](const SegmentId&) { return TailAction::kApply; }))
          .is_ok());
  EXPECT_TRUE(has_block(1, 2));
}

TEST_F(InterruptedCommitTest, ConversionOfVersion2NeedsOneCopyOfEachHeader) {
  for (const uint32_t block : {0, 1}) {
    for (const size_t copy_index : {0, 1}) {
      load_image(*this, "1.1.0", "two_writes");
      disk->make_unreadable(find_headers(block, block + 1).at(copy_index));
      restart();
      EXPECT_TRUE(has_block(0, 1) && has_block(1, 2));
      EXPECT_EQ(store->get_statistics().discarded_record_count, 0U);
    }
  }
}

// One write follows the other, so the acknowledged ones are a prefix.
TEST(InterruptedCommit, PowerLossAndDamageNeverUndoAnAcknowledgedWriteSilently) {
  for (const uint32_t unit_bytes : {kSectorSize, kBlockSize}) {
    StoreHarness harness(16 << 20, {.log_size_bytes = 1 << 20}, unit_bytes);
    std::vector<std::pair<std::shared_ptr<sim::Disk>, uint64_t>> images;
    Random random(unit_bytes);
    harness.write({0, 1, 1});
    uint64_t version = 2;
    harness.disk->write_observer = [&] { images.emplace_back(harness.disk->clone(), version - 1); };
    for (; version < 120; ++version)
      harness.write({0, static_cast<uint32_t>(1 + random.draw_below(16)), version});
    for (size_t index = 0; index < 4 * images.size(); ++index) {
      const auto& [image, acknowledged_version] = images[index / 4];
      const size_t damaged_count = index % 4;
      harness.stop();
      harness.disk = image->clone();
      std::vector<uint64_t> page_offsets;
      std::ranges::set_difference(
          image->list_written_pages(),
          image->list_unchanged_pages(*images[std::max<size_t>(index / 4, 3) - 3].first),
          std::back_inserter(page_offsets));
      harness.disk->lose_power();
      for (size_t count = 0; count < damaged_count && !page_offsets.empty(); ++count) {
        const uint64_t offset_bytes = page_offsets[random.draw_below(page_offsets.size())] +
                                      random.draw_below(kBlockSize / unit_bytes) * unit_bytes;
        harness.disk->write_bytes(offset_bytes, std::vector<std::byte>(unit_bytes));
      }
      const bool is_reported =
          !harness.open().is_ok() || harness.store->get_statistics().discarded_record_count > 0;
      ASSERT_TRUE(damaged_count > 1 || !is_reported) << index;
      if (is_reported) continue;
      const RunBuffer result = harness.read(0, 16);
      ASSERT_TRUE(result.runs.at(0).version.major >= acknowledged_version ||
                  result.runs[0].has_flag(kRunSuspect))
          << index;
      ASSERT_TRUE(damaged_count > 0 || std::ranges::all_of(result.runs, &BlockRun::has_data)) << index;
    }
  }
}

TEST_F(InterruptedCommitTest, LostWriteOfTheLastRecordIsAnUnknownTail) {
  write({0, 1, 2});
  disk->write_bytes(find_data(0, 2), std::array<std::byte, kBlockSize>{});
  for (const uint64_t offset_bytes : find_headers(0, 2))
    disk->write_bytes(offset_bytes, std::array<std::byte, kSectorSize>{});
  restart();
  restart();
  EXPECT_EQ(store->get_statistics().discarded_record_count, 1U);
}

}  // namespace
}  // namespace twinblock
