#include "target/recovery/range_digest.h"

#include <gtest/gtest.h>

#include "unit/store/store_harness.h"

namespace twinblock {
namespace {

std::vector<uint64_t> compute_hashes(const std::vector<BlockRun>& runs, uint32_t part_block_count = 100) {
  DigestBuilder builder({{}, 10, 250}, part_block_count);
  builder.add_runs(runs);
  std::vector<uint64_t> hashes;
  for (const RangeDigest& digest : builder.get_digests()) hashes.push_back(digest.hash);
  return hashes;
}

TEST(RangeDigestTest, IgnoresSplitsUnsettledFlagAndAppliedEpoch) {
  const std::vector<BlockRun> whole{{20, 200, {3, 4}, 0, kRunZero}};
  for (uint32_t length = 1; length < 200; ++length) {
    const std::vector<BlockRun> split{{20, length, {3, 4}, 0, kRunZero | kRunUnsettled, 7},
                                      {20 + length, 200 - length, {3, 4}, 0, kRunZero, 9}};
    ASSERT_EQ(compute_hashes(split), compute_hashes(whole)) << length;
  }
}

TEST(RangeDigestTest, TreatsZeroRunOfZeroVersionAsNeverWritten) {
  EXPECT_EQ(compute_hashes({{20, 200, {}, 0, kRunZero}}), std::vector<uint64_t>(3));
}

TEST(RangeDigestTest, DistinguishesEveryStateAndPosition) {
  const std::vector<std::vector<BlockRun>> lists{
      {},
      {{20, 1, {3, 4}, 5}},
      {{21, 1, {3, 4}, 5}},
      {{20, 1, {4, 3}, 5}},
      {{20, 1, {3, 5}, 5}},
      {{20, 1, {3, 4}, 6}},
      {{20, 1, {3, 4}, 5, kRunSuspect}},
      {{20, 1, {3, 4}, 5, kRunDamaged}},
      {{20, 1, {3, 4}, 0, kRunZero}},
      {{20, 2, {3, 4}, 0, kRunZero}},
      {{20, 1, {3, 4}, 0, kRunLost}},
      {{20, 1, {}, 0, kRunLost}},
      {{20, 1, {3, 4}, 5}, {21, 1, {3, 5}, 5}},
      {{20, 1, {3, 5}, 5}, {21, 1, {3, 4}, 5}},
  };
  std::set<uint64_t> hashes;
  for (const auto& runs : lists) hashes.insert(compute_hashes(runs, UINT32_MAX).at(0));
  EXPECT_EQ(hashes.size(), lists.size());
}

class StoreDigestTest : public testing::Test, public StoreHarness {
 protected:
  StoreDigestTest() : StoreHarness(256 << 20, {.log_size_bytes = 1 << 20, .cache_size_bytes = kBlockSize}) {
    for (uint32_t block = 0; block < kRange.block_count; block += 64) write({block, 60, 10});
    simulation.run_for(5s);
  }

  std::vector<RangeDigest> compute_store_digests(uint32_t part_block_count) {
    const auto skip_pause = [](size_t /*run_count*/) -> Task<Status> { co_return Status(); };
    return *simulation.run_task(compute_digests(*store, kRange, part_block_count, skip_pause));
  }
  void expect_digests_of_runs(uint32_t part_block_count = kRange.block_count) {
    const std::vector<RangeDigest> digests = compute_store_digests(part_block_count);
    DigestBuilder expected(kRange, part_block_count);
    for (uint32_t block = 0; block < kRange.block_count; block += 1024)
      expected.add_runs(to_span(read(block, 1024, ReadMode::kMetadata).runs));
    for (size_t index = 0; index < digests.size(); ++index) {
      ASSERT_EQ(digests[index].hash, expected.get_digests()[index].hash);
      ASSERT_EQ(digests[index].data_block_count, expected.get_digests()[index].data_block_count);
    }
  }

  static constexpr BlockRange kRange{kSegment, 0, 8192};
};

TEST_F(StoreDigestTest, EqualsThatOfTheRunsInEveryLayer) {
  Random random(1);
  for (uint64_t version = 11; version < 3000 && !HasFailure(); ++version) {
    const auto block = static_cast<uint32_t>(random.draw_below(kRange.block_count - 200));
    write(version % 300 == 0 ? WriteRequest(block, 200, version, kRunZero) : WriteRequest(block, 1, version));
    if (version % 700 == 0) restart();
    if (version % 20 < 2) expect_digests_of_runs(version % 40 < 2 ? kRange.block_count : 1000);
  }
}

TEST_F(StoreDigestTest, SecondScanReadsNothing) {
  write({0, 1, 11});
  compute_store_digests(kRange.block_count);
  const double read_count = get_metric("device_reads_total");
  compute_store_digests(kRange.block_count);
  EXPECT_EQ(get_metric("device_reads_total"), read_count);
}

TEST_F(StoreDigestTest, ShowsChangesThatHaveNoLogEntry) {
  write({500, 1, 11, kRunUnsettled});
  expect_digests_of_runs();
  simulation.run_task(store->hide_unsettled_blocks(kRange));
  expect_digests_of_runs();
  simulation.run_task(store->reveal_hidden_blocks(kRange));
  ASSERT_GT(corrupt_map_page(*disk, 0), 0);
  ASSERT_TRUE(read(0).runs.at(0).has_flag(kRunSuspect));
  expect_digests_of_runs();
  ASSERT_GT(corrupt_block(*disk, 4096, 10), 0);
  ASSERT_TRUE(read(4096).runs.at(0).has_flag(kRunDamaged));
  expect_digests_of_runs();
}

TEST_F(StoreDigestTest, FindsADamagedPage) {
  ASSERT_GT(corrupt_map_page(*disk, 0), 0);
  compute_store_digests(kRange.block_count);
  simulation.run_for(5s);  // The next checkpoint lists the page.
  EXPECT_EQ(store->list_lost_pages(kSegment.group_id).size(), 1);
}

}  // namespace
}  // namespace twinblock
