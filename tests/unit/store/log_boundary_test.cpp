// Log records at the boundaries of zones.
#include "unit/store/stored_images.h"

namespace twinblock {
namespace {

// The parameter is the format version.
class LogBoundaryTest : public testing::TestWithParam<uint32_t>, public StoreHarness {
 public:
  LogBoundaryTest() : StoreHarness(16 << 20) {}

  // Returns the header offsets in a zone that is full, and is followed by many records. Stops the store.
  std::vector<uint64_t> write_zone_filling_record() {
    if (GetParam() == store::kSingleCopyFormatVersion) {
      load_image(*this, kSingleCopyRelease, "zone_filling_record");
    } else {
      write({0, 60, 1});
      EXPECT_TRUE(simulation.run_task(store->put_record("key", std::string(27500, 'x'))).is_ok());
      for (uint64_t version = 2; version < 40; ++version) write({0, 1, version});
      stop();
    }
    const uint64_t offset_bytes = read_superblock().geometry.get_zone_offset(2);
    store::RecordHeader header;
    disk->read_bytes(offset_bytes, std::as_writable_bytes(std::span(&header, 1)));
    EXPECT_GT(read_record_header(offset_bytes / 2 * header.next_zone).record_sequence,
              header.record_sequence);
    std::vector<uint64_t> offsets;
    for (uint64_t offset = offset_bytes; offset < offset_bytes + store::kMinZoneSize; offset += kSectorSize) {
      const uint64_t salt = read_record_header(offset).salt;
      if (salt == header.salt || salt == store::get_copy_salt(header.salt)) offsets.push_back(offset);
    }
    return offsets;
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
  // The sector log recognizes the later records, unless the first sector of their zones is damaged too.
  if (GetParam() == store::kFormatVersion) {
    ASSERT_EQ(open().get_code(), ErrorCode::kDataLoss);
    const store::Superblock superblock = read_superblock();
    for (uint32_t zone = 3; zone < superblock.geometry.zone_count; ++zone) {
      const uint64_t offset_bytes = superblock.geometry.get_zone_offset(zone);
      if (read_record_header(offset_bytes).salt == superblock.salt)
        disk->write_bytes(offset_bytes, std::array<std::byte, kSectorSize>{});
    }
  }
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
