// Log records at the boundaries of zones.
#include "unit/store/stored_images.h"

namespace twinblock {
namespace {

// The parameter is the format version.
class LogBoundaryTest : public testing::TestWithParam<uint32_t>, public StoreHarness {
 public:
  LogBoundaryTest() : StoreHarness(16 << 20) {}

  // Returns the header offsets of a record that fills its zone and has many successors. Stops the store.
  std::vector<uint64_t> write_zone_filling_record() {
    if (GetParam() == store::kSingleCopyFormatVersion) {
      load_image(*this, kSingleCopyRelease, "zone_filling_record");
    } else {
      write({0, 60, 1});
      for (uint64_t version = 2; version < 40; ++version) write({0, 1, version});
      stop();
    }
    const uint64_t offset_bytes = read_superblock().geometry.get_zone_offset(2);
    store::RecordHeader header;
    disk->read_bytes(offset_bytes, std::as_writable_bytes(std::span(&header, 1)));
    EXPECT_EQ(header.data_block_count + 1U, read_superblock().geometry.get_slots_per_zone());
    if (header.has_copy == 0) return {offset_bytes};
    return {offset_bytes, offset_bytes + store::get_copy_offset(read_superblock().geometry, header)};
  }
};

TEST_P(LogBoundaryTest, DamagedRecordThatFillsItsZoneIsNotTakenForTheEnd) {
  for (const uint64_t offset_bytes : write_zone_filling_record())
    disk->flip_bit(offset_bytes + sizeof(store::RecordHeader));
  EXPECT_EQ(open().get_code(), ErrorCode::kDataLoss);
}

TEST_P(LogBoundaryTest, RecordsBeyondAZeroedHeaderNeverReturn) {
  for (const uint64_t offset_bytes : write_zone_filling_record())
    disk->write_bytes(offset_bytes, std::array<std::byte, kSectorSize>{});
  ASSERT_TRUE(open().is_ok());
  for (uint64_t version = 100; version < 200; ++version) {
    write({0, 1, version});
    ASSERT_TRUE(open().is_ok()) << version;
    ASSERT_TRUE(has_block(0, version));
  }
}

INSTANTIATE_TEST_SUITE_P(Formats, LogBoundaryTest,
                         testing::Values(store::kSingleCopyFormatVersion, store::kFormatVersion));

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
