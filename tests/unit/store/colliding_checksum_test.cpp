// Blocks that end with their own CRC32C all have the same CRC32C.
#include <gtest/gtest-spi.h>

#include "unit/store/store_harness.h"

namespace twinblock {
namespace {

WriteRequest make_colliding_write(uint32_t block_count, uint64_t version) {
  WriteRequest request(0, block_count, version);
  for (uint32_t index = 0; index < block_count; ++index) {
    const auto block = MutableByteSpan(request.data).subspan(size_t{index} * kBlockSize, kBlockSize);
    const uint32_t checksum = compute_crc32c(block.first(kBlockSize - sizeof(uint32_t)));
    std::ranges::copy(get_object_bytes(checksum), block.last(sizeof(checksum)).begin());
    request.runs[index].checksum = compute_crc32c(block);
  }
  return request;
}

// Puts a block of another write where the drive should have `block` of `request`.
void replace_block(sim::Disk& disk, const WriteRequest& request, uint32_t block) {
  const ByteSpan content = ByteSpan(request.data).subspan(size_t{block} * kBlockSize, kBlockSize);
  const WriteRequest stale = make_colliding_write(1, 99);
  ASSERT_EQ(compute_crc32c(stale.data), compute_crc32c(content));
  disk.write_bytes(find_sector(disk, content), stale.data);
}

TEST(CollidingChecksums, EachStaleBlockOfTheLastCommitIsTorn) {
  constexpr uint32_t kBlockCount = 12;
  const WriteRequest request = make_colliding_write(kBlockCount, 1);
  for (uint32_t stale_block = 0; stale_block < kBlockCount; ++stale_block) {
    StoreHarness harness(16 << 20);
    harness.write(request);
    harness.stop();
    replace_block(*harness.disk, request, stale_block);
    for (int restart_count = 0; restart_count < 2; ++restart_count) {
      harness.restart();
      for (uint32_t block = 0; block < kBlockCount; ++block)
        EXPECT_EQ(harness.read(block).runs.at(0).has_flag(kRunTorn), block == stale_block);
      harness.simulation.run_for(1s);
    }
  }
}

TEST(KnownIssue, MisdirectedWriteOfACollidingBlockIsDetected) {
  StoreHarness harness(16 << 20);
  const WriteRequest request = make_colliding_write(1, 1);
  harness.write(request);
  replace_block(*harness.disk, request, 0);
  const bool is_damaged = harness.read(0).runs.at(0).has_flag(kRunDamaged);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_damaged), "is_damaged");
}

}  // namespace
}  // namespace twinblock
