// To the store, a run with kRunUnwritten is zeros that keep their flag.
#include "store/run_hash.h"
#include "unit/store/store_harness.h"

namespace twinblock {
namespace {

constexpr uint8_t kUnwrittenFlags = kRunZero | kRunUnwritten;

class UnwrittenFlagTest : public testing::Test, public StoreHarness {
 public:
  UnwrittenFlagTest() : StoreHarness(16 << 20) {}
};

TEST_F(UnwrittenFlagTest, AdjacentZeroRunsKeepTheirFlagsInTheLogAndInACheckpoint) {
  const std::vector<uint32_t> expected_flags = {kRunZero, kUnwrittenFlags, kRunZero};
  const auto read_flags = [&] {
    std::vector<uint32_t> flags;
    for (const RunBuffer content = read(0, 3); const BlockRun& run : content.runs) flags.push_back(run.flags);
    return flags;
  };
  write({0, 3, 1});
  for (uint32_t block = 0; block < 3; ++block)
    write({block, 1, 2, static_cast<uint8_t>(expected_flags[block])});
  restart();
  EXPECT_EQ(read_flags(), expected_flags);

  // A deletion starts a checkpoint.
  const SegmentId other_segment{GroupId{2}};
  write({0, 1, 1}, other_segment);
  ASSERT_TRUE(simulation.run_task(store->delete_segments(other_segment.group_id, {})).is_ok());
  simulation.run_for(5s);
  restart();
  ASSERT_LT(get_metric("log_tail_bytes"), kBlockSize);
  EXPECT_EQ(read_flags(), expected_flags);
}

TEST_F(UnwrittenFlagTest, ReplacedVersionKeepsItsFlag) {
  write({0, 1, 1, kUnwrittenFlags | kRunUnsettled});
  write({0, 1, 2, kRunUnsettled});
  const auto versions = simulation.run_task(store->read_versions({kSegment, 0, 1}));
  ASSERT_GE(versions->size(), 2);
  EXPECT_EQ((*versions)[1].runs.front().flags, kUnwrittenFlags | kRunUnsettled);
}

TEST_F(UnwrittenFlagTest, DigestDistinguishesItFromZeros) {
  EXPECT_NE(hash_run({.version = {1, 1}, .flags = kUnwrittenFlags}, 0, 1),
            hash_run({.version = {1, 1}, .flags = kRunZero}, 0, 1));
}

}  // namespace
}  // namespace twinblock
