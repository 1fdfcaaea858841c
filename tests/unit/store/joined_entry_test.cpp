// What one write changes in an aligned page of 16 KiB is kept, dropped or torn together.
#include "unit/store/store_harness.h"

namespace twinblock {
namespace {

class JoinedEntryTest : public testing::TestWithParam<uint32_t>, public StoreHarness {
 public:
  JoinedEntryTest() : StoreHarness(16 << 20, {}, GetParam()) {}

  void expect_whole_pages(uint32_t block_count) {
    std::vector<uint64_t> versions(block_count);
    for (uint32_t block = 0; block < block_count;) {
      const RunBuffer result = read(block, block_count - block, ReadMode::kMetadata);
      for (const BlockRun& run : result.runs)
        std::fill_n(&versions[run.first_block], run.block_count, run.version.major);
      block += result.covered_block_count;
    }
    for (uint32_t block = 0; block < block_count; ++block)
      ASSERT_EQ(versions[block], versions[block - block % 4]) << block;
  }
};

INSTANTIATE_TEST_SUITE_P(SectorSizes, JoinedEntryTest, testing::Values(kSectorSize, kBlockSize));

TEST_P(JoinedEntryTest, PowerLossTearsNoPage) {
  constexpr uint32_t kBlockCount = 6000;
  std::vector<std::shared_ptr<sim::Disk>> images;
  disk->write_observer = [&] { images.push_back(disk->clone()); };
  for (uint64_t version = 1; version < 6; ++version) {
    write({kBlockCount, 1, version});
    write({0, 64, version});
  }
  // More runs than a record or an admission holds, of which each second one joins two pages.
  WriteRequest request(0, 1, 6);
  for (uint32_t block = 1; block + 1 < kBlockCount; block += 2) request.add(block, 2, 6, kRunZero);
  request.add(kBlockCount - 1, 1, 6, 0);
  ASSERT_TRUE(try_write(request, kSegment, WriteClass::kBackground).is_ok());
  for (const auto& image : images) {
    stop();
    disk = image;
    restart();
    expect_whole_pages(kBlockCount);
  }
}

TEST_P(JoinedEntryTest, DamagedBlockTearsOnlyItsPageAndKeepsTheIntactData) {
  write({0, 8, 1});
  write({2, 4, 2, kRunUnsettled});
  stop();
  ASSERT_EQ(corrupt_block(*disk, 5, 2), 1);
  restart();
  const std::vector<TornBlock> blocks = store->list_torn_blocks(kSegment.group_id);
  ASSERT_EQ(blocks.size(), 2U);
  EXPECT_TRUE(std::ranges::equal(simulation.run_task(store->read_torn_data(blocks[0])), make_block(4, 2)));
  ASSERT_TRUE(simulation.run_task(store->roll_back_commits_after(0)).is_ok());
  EXPECT_TRUE(has_block(3, 2) && has_block(4, 1) && has_block(5, 1));
}

}  // namespace
}  // namespace twinblock
