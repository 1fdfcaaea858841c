#include "target/recovery/range_digest.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace twinblock
