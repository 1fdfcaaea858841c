// Blocks that end with their own CRC32C all have the same CRC32C.
#include "unit/store/store_harness.h"

namespace twinblock {
namespace {

// Puts a block of another write where the drive should have `block` of `request`.
void replace_block(sim::Disk& disk, const WriteRequest& request, uint32_t block) {
  const ByteSpan content = ByteSpan(request.data).subspan(size_t{block} * kBlockSize, kBlockSize);
  const WriteRequest stale = make_colliding_write(1, 99);
  ASSERT_EQ(compute_crc32c(stale.data), compute_crc32c(content));
  disk.write_bytes(find_sector(disk, content), stale.data);
}

TEST(CollidingChecksums, EachStaleBlockOfTheLastCommitIsTorn) {
  constexpr uint32_t kBlockCount = 12;
  const WriteRequest request = make_colliding_write(kBlockCount, 11);
  for (uint32_t stale_block = 0; stale_block < kBlockCount; ++stale_block) {
    StoreHarness harness(16 << 20);
    harness.write_and_checkpoint();  // No write then waits for the file to grow.
    harness.simulation.run_for(1s);
    harness.write({2000, 1, 1});
    harness.simulation.run_for(1s);
    harness.write_blocks_separately(request);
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

class MisdirectedWriteTest : public testing::Test, public StoreHarness {
 public:
  MisdirectedWriteTest() : StoreHarness(64 << 20, {}, kBlockSize) {}

  void expect_detection_and_repair() {
    replace_block(*disk, request, 1);
    const RunBuffer result = read(0, 3);
    for (uint32_t block = 0; block < 3; ++block)
      EXPECT_EQ(result.runs.at(block).flags, block == 1 ? kRunDamaged : 0);
    EXPECT_EQ(write(request), WriteOutcome::kPartlySuperseded);
    EXPECT_TRUE(std::ranges::equal(read(0, 3).data, request.data));
  }
  void write_other_blocks(uint32_t block_count) {
    for (uint32_t block = 0; block < block_count; block += 16) write({3 + block, 16, 2});
  }

  const WriteRequest request = make_colliding_write(3, 1);
};

TEST_F(MisdirectedWriteTest, IsDetectedInTheLogTail) {
  write(request);
  expect_detection_and_repair();
}

TEST_F(MisdirectedWriteTest, IsDetectedAfterAReplay) {
  write(request);
  write_other_blocks(16);
  restart();
  expect_detection_and_repair();
}

TEST_F(MisdirectedWriteTest, IsDetectedAfterAReplayOfZoneSummaries) {
  write_other_blocks(4800);  // Its map pages lengthen the next tail.
  write({5000, 1, 2, kRunZero});
  simulation.run_for(5s);
  const uint64_t zone_size = read_superblock().geometry.zone_size_bytes;
  uint64_t version = 0;
  while (get_metric("log_tail_bytes") < 32.0 * static_cast<double>(zone_size)) write({6000, 16, ++version});
  for (int index = 0; index < 64; ++index) {
    write({6000, 1, ++version});
    if (index == 31) write(request);
  }
  const uint64_t zone_end = store::round_up(find_headers(request.runs[0])[0] + 1, zone_size);
  store::RecordHeader summary;
  disk->read_bytes(zone_end - kBlockSize, std::as_writable_bytes(std::span(&summary, 1)));
  ASSERT_EQ(summary.salt, store::get_summary_salt(read_superblock().salt));
  ASSERT_TRUE(open().is_ok());
  ASSERT_GT(get_metric("log_tail_bytes"), 32 * zone_size);
  expect_detection_and_repair();
}

TEST_F(MisdirectedWriteTest, IsDetectedAfterItsMapPageIsRewritten) {
  write(request);
  for (const uint32_t block_count : {256, 512}) {
    write_other_blocks(block_count);
    write({3, 1, block_count, kRunZero});
    simulation.run_for(5s);
    restart();
  }
  expect_detection_and_repair();
}

}  // namespace
}  // namespace twinblock
