#include "unit/target/recovery/recovery_fixture.h"

namespace twinblock::test {
namespace {

TEST_F(RecoveryTest, MergeRepeatsItsPassIfAVolumeBecomesUnknownDuringIt) {
  constexpr uint32_t kBlockCount = 8192;
  fill_blocks({1}, kBlockCount, 'a');
  activate_epoch({{0}, {1}}, pb::GROUP_PHASE_MERGING);
  pb::TargetUpdate update;
  update.add_unknown_volume_ids(to_integer(kVolumeId));
  send_update(0, update);
  EXPECT_FALSE(wait_for_copy(0, 10s));

  publish_volume();
  ASSERT_TRUE(wait_for_copy(0));
  activate_epoch({{0}, {1}});
  EXPECT_THAT(read_blocks(0, {0, kBlockCount - 1}), testing::ElementsAre("a", "a"));
}

}  // namespace
}  // namespace twinblock::test
