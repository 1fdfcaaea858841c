#include "unit/target/recovery/recovery_fixture.h"

namespace twinblock::test {
namespace {

TEST_F(RecoveryTest, ScrubReachesTheLastBlockAlthoughEachIncarnationEndsEarlier) {
  constexpr uint32_t kLastBlock = 2048;
  fill_blocks({0, 1}, kLastBlock, 'a');
  write({0, 1}, make_write(kLastBlock, take_version(), 'z'));
  simulation.run_for(5s);
  corrupt_blocks(0, 'z');
  targets[0]->options.scrub_period = 20s;
  uint64_t repaired_count = 0;
  for (int start_count = 0; start_count < 6; ++start_count) {
    crash_target(0);
    start_target(0);
    activate_epoch({{0}, {1}});
    simulation.run_for(10s);
    repaired_count += targets[0]->heartbeat.repaired_block_count();
  }
  EXPECT_EQ(repaired_count, 1U);
}

TEST_F(RecoveryTest, RepairThatAnEpochChangeDropsIsRepeated) {
  write({0, 1}, make_write(0, take_version(), 'a'));
  simulation.run_for(15s);
  corrupt_blocks(0, 'a');
  // The scrub needs minutes for these blocks.
  for (uint32_t block = 0; block < 1024; block += kMaxDataBlockCount)
    write({0, 1}, make_write(block + 1, take_version(), 'b', kMaxDataBlockCount));
  crash_target(1);
  simulation.run_for(30s);
  ASSERT_EQ(read_block(0, 0), "damaged");
  activate_epoch({{0}}, pb::GROUP_PHASE_MERGING);
  start_target(1);
  activate_epoch({{0}, {1}});
  EXPECT_TRUE(simulation.run_until([&] { return targets[0]->heartbeat.repaired_block_count() > 0; }, 20s));
}

}  // namespace
}  // namespace twinblock::test
