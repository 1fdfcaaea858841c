// Log records at the boundaries of zones.
#include "unit/store/store_harness.h"

namespace twinblock {
namespace {

class LogBoundaryTest : public testing::Test, public StoreHarness {
 public:
  LogBoundaryTest() : StoreHarness(16 << 20) { use_format_version_1(); }

  // Returns the offset of a record that fills its zone and has many successors. Stops the store.
  uint64_t write_zone_filling_record() {
    write({0, 60, 1});
    for (uint64_t version = 2; version < 40; ++version) write({0, 1, version});
    stop();
    const uint64_t offset_bytes = read_superblock().geometry.get_zone_offset(2);
    store::RecordHeader header;
    disk->read_bytes(offset_bytes, std::as_writable_bytes(std::span(&header, 1)));
    EXPECT_EQ(header.data_block_count + 1U, read_superblock().geometry.get_slots_per_zone());
    return offset_bytes;
  }
};

TEST_F(LogBoundaryTest, DamagedRecordThatFillsItsZoneIsNotTakenForTheEnd) {
  disk->flip_bit(write_zone_filling_record() + sizeof(store::RecordHeader));
  EXPECT_EQ(open().get_code(), ErrorCode::kDataLoss);
}

TEST_F(LogBoundaryTest, RecordsBeyondAZeroedHeaderNeverReturn) {
  disk->write_bytes(write_zone_filling_record(), std::array<std::byte, kSectorSize>{});
  ASSERT_TRUE(open().is_ok());
  for (uint64_t version = 100; version < 200; ++version) {
    write({0, 1, version});
    ASSERT_TRUE(open().is_ok()) << version;
    ASSERT_TRUE(has_block(0, version));
  }
}

TEST(LogBoundary, SettleInAFullZoneIsDurable) {
  StoreHarness harness(16 << 20, {}, kBlockSize);
  for (uint32_t block = 0; block < 40; ++block) {
    const WriteRequest request(block, 1, 1, kRunUnsettled);
    harness.write(request);
    harness.store->settle(kSegment, to_span(request.runs));
  }
  harness.simulation.run_for(200ms);
  harness.restart();
  EXPECT_TRUE(harness.store->list_unsettled({.group_id = kSegment.group_id}).empty());
}

}  // namespace
}  // namespace twinblock
