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

}  // namespace
}  // namespace twinblock::test
