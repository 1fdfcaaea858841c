// Changes of the copy count and rebalances report only what they have achieved.
#include "unit/manager/manager_fixture.h"

namespace twinblock::manager {
namespace {

class ReplicaDistributionTest : public MirrorFixture {
 protected:
  Status set_copy_count(int copy_count) {
    return run_admin(fmt::format("update_volume {{ name: 'v' copy_count: {} }}", copy_count)).get_status();
  }
};

TEST_F(ReplicaDistributionTest, ThirdCopyNeedsATargetForEachMissingReplica) {
  start(2);
  simulation.run_for(5s);
  second->crash();
  simulation.run_for(2s);
  ASSERT_EQ(get_group().replicas_size(), 1);
  // Without a majority of the two voters, the group does not use the added target.
  add_target().start();
  simulation.run_for(2s);
  ASSERT_EQ(get_group().replicas_size(), 1);
  EXPECT_EQ(set_copy_count(3).get_code(), ErrorCode::kNoSpace);
}

TEST_F(ReplicaDistributionTest, UnreadableBlockDoesNotPostponeTheThirdCopy) {
  start();
  second->unreadable_blocks = {parse_message<pb::UnreadableBlocks>(fmt::format(
      "group_id: {} drive_uuid: '{}' block_count: 1", get_group().group_id(), second->drives[0].uuid))};
  simulation.run_for(5s);
  EXPECT_OK(set_copy_count(3));
  ASSERT_TRUE(complete_copies());
  EXPECT_EQ(get_group().replicas_size(), 3);
}

TEST_F(ReplicaDistributionTest, GroupIsDegradedWhileAMovePostponesTheThirdCopy) {
  start(5);
  EXPECT_OK(change_target(first->name, "DRAIN").get_status());
  simulation.run_for(1s);
  EXPECT_OK(set_copy_count(3));
  EXPECT_EQ(get_status().health(), "degraded");
  ASSERT_TRUE(complete_copies());
  EXPECT_EQ(get_group().copy_count(), 3);
}

TEST_F(ReplicaDistributionTest, ReductionKeepsTheCopyInTheOtherRack) {
  start_with_one_group(3, 1, 3);
  StubTarget& last = get_replica_target(2);
  for (StubTarget& target : targets) {
    target.rack = &target == &last ? "rack-2" : "rack-1";
    target.register_again();
  }
  simulation.run_for(5s);
  EXPECT_OK(set_copy_count(2));
  simulation.run_for(5s);
  EXPECT_THAT(describe_replicas(), testing::ElementsAre(testing::_, last.name));
}

TEST_F(ReplicaDistributionTest, RebalanceContinuesAfterARestartOfItsDestination) {
  start_cluster();
  for (int index = 0; index < 4; ++index) create_volume(fmt::format("v{}", index));
  StubTarget& destination = add_target();
  destination.completes_copies = false;
  destination.start();
  simulation.run_for(5s);
  expect_admin("rebalance {}");
  destination.crash();
  simulation.run_for(5s);
  destination.completes_copies = true;
  destination.start();
  simulation.run_for(30s);
  EXPECT_GE(2 * destination.count_replicas(), targets.front().count_replicas());
  EXPECT_EQ(get_status().pending_move_count(), 0);
}

}  // namespace
}  // namespace twinblock::manager
