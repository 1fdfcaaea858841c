// Segments that hold only discards need no map page.
#include "unit/store/store_harness.h"

namespace twinblock {
namespace {

class InlineLeafTest : public testing::Test, public StoreHarness {
 public:
  InlineLeafTest() : StoreHarness(16 << 20) {}
};

TEST_F(InlineLeafTest, DiscardsOfUnwrittenSegmentsTakeLittleSpace) {
  constexpr uint32_t kSegmentCount = 8192;
  for (uint32_t index = 0; index < kSegmentCount; ++index)
    ASSERT_TRUE(
        try_write({0, kMaxSegmentBlockCount, 5, kRunZero}, {kSegment.group_id, index, kSegment.namespace_id})
            .is_ok())
        << index;
  simulation.run_for(5s);
  restart();
  EXPECT_LT(store->get_statistics().used_bytes, kSegmentCount * 600);
  EXPECT_EQ(write({7, 1, 4}), WriteOutcome::kSuperseded);
  // Each of these needs a page, for which the space budget must account.
  for (uint32_t index = 0; try_write({7, 1, 6}, {kSegment.group_id, index, kSegment.namespace_id}).is_ok();)
    ++index;
  simulation.run_for(5s);
  EXPECT_TRUE(store->get_statistics().failure.is_ok());
  EXPECT_TRUE(has_block(7, 6));
}

TEST_F(InlineLeafTest, RunsSurviveEachChangeOfForm) {
  const auto check_write = [&](const WriteRequest& request) {
    write(request);
    const RunBuffer expected = read(0, kMaxSegmentBlockCount);
    const SegmentId other_segment{GroupId{2}};
    write({0, 1, 1}, other_segment);
    ASSERT_TRUE(simulation.run_task(store->delete_segments(other_segment.group_id, {})).is_ok());
    simulation.run_for(5s);
    restart();
    ASSERT_LT(get_metric("log_tail_bytes"), kBlockSize);
    const RunBuffer actual = read(0, kMaxSegmentBlockCount);
    EXPECT_TRUE(
        std::ranges::equal(std::as_bytes(to_span(actual.runs)), std::as_bytes(to_span(expected.runs))));
  };
  for (uint32_t index = 1; index < 40; ++index) check_write({index * 10, 5, index, kRunZero});
  check_write({100, 1000, 50, kRunZero | kRunUnsettled});
  check_write({500, 1, 51});
  check_write({500, 1, 52, kRunZero});
}

}  // namespace
}  // namespace twinblock
