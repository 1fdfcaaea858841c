// The watermark separates a torn write from the corruption of a completed one.
#include "store/log_watermark.h"

#include "unit/store/store_harness.h"

namespace twinblock {
namespace {

class LogWatermarkTest : public testing::Test, public StoreHarness {
 public:
  LogWatermarkTest() : StoreHarness(16 << 20) { write({0, 1, 1}); }

  // Leaves the disk as it is when the record has been written, and its watermark has not.
  void interrupt_write(uint64_t version) {
    std::array<std::byte, kSectorSize> watermark{};
    disk->read_bytes(store::kWatermarkOffset, watermark);
    write({0, 1, version});
    stop();
    disk->write_bytes(store::kWatermarkOffset, watermark);
  }
};

TEST_F(LogWatermarkTest, TornWriteLeavesThePreviousContentAtEachOffsetOfAZone) {
  for (uint64_t version = 1; version < 60; version += 2) {
    const uint64_t commit_sequence = store->get_statistics().commit_sequence;
    interrupt_write(version + 1);
    ASSERT_EQ(corrupt_block(*disk, 0, version + 1), 1);
    restart();
    disk->flip_bit(store::kWatermarkOffset);
    restart();
    EXPECT_TRUE(has_block(0, version));
    EXPECT_EQ(store->get_statistics().commit_sequence, commit_sequence);
    EXPECT_EQ(store->get_statistics().discarded_record_count, 0U);
    write({0, 1, version + 2});
  }
}

TEST_F(LogWatermarkTest, WriteThatAnOpeningHasKeptIsNotDroppedLater) {
  interrupt_write(2);
  restart();
  ASSERT_TRUE(has_block(0, 2));
  ASSERT_EQ(corrupt_block(*disk, 0, 2), 1);
  restart();
  EXPECT_TRUE(read(0).runs.at(0).has_flag(kRunTorn));
}

TEST_F(LogWatermarkTest, ZeroedWatermarkProvesNothing) {
  write({0, 1, 2});
  ASSERT_EQ(corrupt_block(*disk, 0, 2), 1);
  disk->write_bytes(store::kWatermarkOffset, std::array<std::byte, kSectorSize>{});
  restart();
  EXPECT_TRUE(read(0).runs.at(0).has_flag(kRunTorn));
}

TEST_F(LogWatermarkTest, LostWriteOfTheLastRecordIsAnUnknownTail) {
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
