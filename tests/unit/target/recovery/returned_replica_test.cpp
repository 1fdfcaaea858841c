// R8: a replica returns with intact content, and its source has only a damaged version of the block.
#include "unit/target/recovery/recovery_fixture.h"

namespace twinblock::test {
namespace {

using testing::ElementsAre;

// A write of 'h' to block 0 has missed target 1, which then leaves.
class MissedWriteTest : public RecoveryTest {
 protected:
  MissedWriteTest() {
    write({0, 1}, make_write(0, take_version(), 'a'));
    write({0, 1}, make_write(1, take_version(), 'u'), false);
    lower_version = take_version();
    write({0}, make_write(0, take_version(), 'h', 2), false);
  }
  void rejoin_mirror(uint32_t complete_through_epoch = 1) {
    corrupt_blocks(0, 'h');
    activate_epoch({{0},
                    {.target_index = 1,
                     .join_epoch = record.epoch() + 1,
                     .complete_through_epoch = complete_through_epoch,
                     .last_in_sync_epoch = 1}});
    copy_replica(1);
    EXPECT_TRUE(targets[1]->heartbeat.completed_copies(0).has_unique_content());
  }

  Version lower_version;
};

TEST_F(MissedWriteTest, MirrorKeepsItsContentAndTheHolderDropsTheWrite) {
  activate_epoch({{0}});
  simulation.run_for(5s);
  rejoin_mirror();
  activate_epoch({{0}, {1}});
  simulation.run_for(2s);
  ASSERT_EQ(targets[0]->heartbeat.epoch_requests_size(), 1);
  EXPECT_TRUE(targets[0]->heartbeat.epoch_requests(0).is_rejoin_requested());
  activate_epoch({{1}, {0, record.epoch() + 1}});
  copy_replica(0);
  for (const int index : {0, 1}) EXPECT_THAT(read_blocks(index, {0, 1}), ElementsAre("a", "u"));
}

// The manager extends complete_through_epoch over an epoch with one replica.
TEST_F(MissedWriteTest, WriteThatWasReadIsNotUndone) {
  activate_epoch({{0}});
  EXPECT_EQ(read_block(0, 0), "h");
  rejoin_mirror(2);
  EXPECT_THAT(read_blocks(1, {0, 1}), ElementsAre("torn", "u"));
}

TEST_F(MissedWriteTest, WriteThatSupersededAnAcknowledgedOneIsNotUndone) {
  activate_epoch({{0}, {2, 2}});
  write({0, 2}, make_write(0, lower_version, 'w'));
  rejoin_mirror();
  EXPECT_THAT(read_blocks(1, {0, 1}), ElementsAre("torn", "u"));
}

TEST_F(MissedWriteTest, RestartedHolderMayHaveServedTheWrite) {
  activate_epoch({{0}});
  crash_target(0);
  start_target(0);
  rejoin_mirror();
  EXPECT_THAT(read_blocks(1, {0, 1}), ElementsAre("torn", "torn"));
}

TEST_F(MissedWriteTest, MirrorKeepsItsContentIfOnlyCopiesOfTheVersionRemain) {
  corrupt_blocks(0, 'h');
  activate_epoch({{0}, {2, 2}});
  copy_replica(2);
  activate_epoch({{2}, {0, 3}});
  copy_replica(0);
  rejoin_mirror();
  EXPECT_THAT(read_blocks(1, {0, 1}), ElementsAre("torn", "torn"));
}

TEST_F(MissedWriteTest, MirrorWithoutAWitnessKeepsItsContentForAnOperator) {
  activate_epoch({{0}});
  rejoin_mirror(0);
  activate_epoch({{0}, {1}});
  simulation.run_for(2s);
  EXPECT_THAT(read_blocks(1, {0, 1}), ElementsAre("torn", "torn"));
  record.set_accepts_torn_blocks(true);
  activate_epoch({{0}, {1}});
  simulation.run_for(2s);
  EXPECT_THAT(read_blocks(1, {0, 1}), ElementsAre("a", "u"));
}

TEST_F(MissedWriteTest, MirrorKeepsALowerResendFromAfterItsRejoin) {
  corrupt_blocks(0, 'h');
  activate_epoch({{0}, {.target_index = 1, .join_epoch = 2, .complete_through_epoch = 1}});
  write({0, 1}, make_write(0, lower_version, 'w'), false);
  copy_replica(1);
  EXPECT_EQ(read_block(1, 0), "torn");
  accept_torn_blocks({{0}, {1}});
  EXPECT_EQ(read_block(1, 0), "w");
}

TEST_F(MissedWriteTest, SecondRejoinKeepsTheContentUnderATornBlock) {
  activate_epoch({{0}});
  rejoin_mirror(0);
  activate_epoch({{0}, {1}});
  crash_target(1);
  start_target(1);
  rejoin_mirror();
  activate_epoch({{0}, {1}});
  simulation.run_for(2s);
  EXPECT_THAT(read_blocks(1, {0, 1}), ElementsAre("torn", "torn"));
  accept_torn_blocks({{0}, {1}});
  EXPECT_THAT(read_blocks(1, {0, 1}), ElementsAre("a", "u"));
}

TEST_F(MissedWriteTest, MirrorKeepsItsContentAmongOver256UnsettledBlocks) {
  for (uint32_t block = 64; block <= 320; block += kMaxDataBlockCount)
    write({0, 1}, make_write(block, take_version(), 'u', kMaxDataBlockCount), false);
  write({0}, make_write(383, take_version(), 'h'), false);
  activate_epoch({{0}});
  rejoin_mirror();
  EXPECT_EQ(read_block(1, 383), "u");
}

}  // namespace
}  // namespace twinblock::test
