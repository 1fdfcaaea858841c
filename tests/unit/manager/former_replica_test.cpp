// R7 and R8: the manager's part in blocks that have no intact copy.
#include "unit/manager/manager_fixture.h"

namespace twinblock::manager {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class FormerReplicaTest : public MirrorFixture {
 protected:
  FormerReplicaTest() { start(5); }

  void report_unreadable_block() {
    pb::UnreadableBlocks& report = second->unreadable_blocks.emplace_back();
    report.set_group_id(get_group().group_id());
    report.set_drive_uuid(second->drives[0].uuid);
    report.set_block_count(1);
    second->send_heartbeat();
  }
  void rebuild_without_first_replica() {
    first->crash();
    report_unreadable_block();
    simulation.run_for(100ms);
    ASSERT_TRUE(complete_copies());
    set_copies_completing(false);
    simulation.run_for(1s);
  }
  void add_drive_to_first_target() {
    first->drives.push_back({.uuid = "new-drive", .capacity_bytes = drive_bytes});
    for (const StubTarget& target : targets) {
      if (&target != first && &target != second) EXPECT_OK(change_target(target.name, "DRAIN").get_status());
    }
  }
  void rebuild_on_second_drive() {
    add_drive_to_first_target();
    report_unreadable_block();
    first->crash();
    first->drives[0].health = pb::DRIVE_HEALTH_HUNG;
    first->start();
    set_copies_completing(true);
    simulation.run_for(60s);
  }
};

TEST_F(FormerReplicaTest, RejoinsOnceBeforeItIsDeleted) {
  rebuild_without_first_replica();
  EXPECT_THAT(get_status().problems(0).action(), HasSubstr("bring back " + first->name));
  first->start();
  simulation.run_for(60s);
  ASSERT_THAT(describe_replicas(), ElementsAre(second->name, testing::_, first->name + " syncing"));
  EXPECT_EQ(get_group().replicas(2).complete_through_epoch(), 1);
  const uint32_t epoch = get_group().epoch();
  set_copies_completing(true);
  simulation.run_for(60s);
  EXPECT_EQ(get_group().epoch(), epoch + 1);
  EXPECT_EQ(first->count_replicas(), 0);
}

TEST_F(FormerReplicaTest, ProvesNothingWithoutAWitness) {
  rebuild_without_first_replica();
  first->lose_power();
  first->start();
  simulation.run_for(60s);
  ASSERT_EQ(get_group().replicas_size(), 3);
  EXPECT_EQ(get_group().replicas(2).complete_through_epoch(), 0);
}

// M6: the confirmed drive may be an image that lacks writes of the returning replica.
TEST_F(FormerReplicaTest, SalvageFromAConfirmedOneKeepsTheReturningCompleteReplica) {
  set_copies_completing(false);
  first->lose_power();
  simulation.run_for(3s);
  const uint32_t epoch = get_group().epoch();
  second->crash();
  simulation.run_for(3s);
  first->start();
  simulation.run_for(70s);
  expect_admin("confirm_drives {}");
  set_copies_completing(true);
  expect_admin(fmt::format("salvage_volume {{ name: 'v' assumed_lost: '{}' }}", second->name));
  ASSERT_TRUE(complete_copies());
  second->start();
  simulation.run_for(120s);
  ASSERT_EQ(second->count_replicas(), 1);
  EXPECT_EQ(second->drives[0].replicas.begin()->second.installed_epoch(), epoch);
}

TEST_F(FormerReplicaTest, DisplacesAMemberOnItsOwnTarget) {
  rebuild_on_second_drive();
  ASSERT_TRUE(complete_copies());
  ASSERT_EQ(get_group().replicas(1).drive_uuid(), "new-drive");
  first->drives[0].health = pb::DRIVE_HEALTH_OK;
  set_copies_completing(false);
  simulation.run_for(120s);
  EXPECT_EQ(get_group().replicas(1).drive_uuid(), first->drives[0].uuid);
  set_copies_completing(true);
  simulation.run_for(60s);
  EXPECT_EQ(first->count_replicas(), 1);
}

class DisplacedReplicaTest : public FormerReplicaTest {
 protected:
  // The first drive of `first` rejoins, repairs nothing, and is displaced by the second.
  DisplacedReplicaTest() {
    rebuild_on_second_drive();
    first->drives[0].health = pb::DRIVE_HEALTH_OK;
    set_copies_completing(false);
    simulation.run_for(120s);
    EXPECT_EQ(complete_next_copy(), "new-drive");
  }

  // Returns the drive of `first` that is a member afterwards.
  std::string complete_next_copy() {
    pb::ShardHeartbeat heartbeat;
    pb::CopyComplete& completion = *heartbeat.add_completed_copies();
    completion.set_group_id(get_group().group_id());
    completion.set_epoch(get_group().epoch());
    first->send_heartbeat(heartbeat);
    simulation.run_for(5s);
    return get_group().replicas(1).drive_uuid();
  }

  void expect_return_and_end_of_exchanges() {
    EXPECT_EQ(complete_next_copy(), first->drives[0].uuid);
    set_copies_completing(true);
    simulation.run_for(60s);
    EXPECT_EQ(first->count_replicas(), 1);
  }
};

TEST_F(DisplacedReplicaTest, ReturnsIfTheCopyToItsSuccessorFindsMoreDamage) {
  second->unreadable_blocks[0].set_block_count(2);
  simulation.run_for(1s);
  expect_return_and_end_of_exchanges();
}

TEST_F(DisplacedReplicaTest, ReturnsIfOneBlockIsFoundDamagedWhileAnotherIsOverwritten) {
  second->unreadable_blocks[0].set_block_set_hash(2);
  simulation.run_for(1s);
  expect_return_and_end_of_exchanges();
}

TEST_F(DisplacedReplicaTest, ReturnsIfItsSuccessorReportsAnotherBlockBeforeTheSourceDoes) {
  pb::UnreadableBlocks& report = first->unreadable_blocks.emplace_back(second->unreadable_blocks[0]);
  report.set_drive_uuid("new-drive");
  report.set_block_set_hash(2);
  expect_return_and_end_of_exchanges();
}

TEST_F(FormerReplicaTest, PlannedStopDefersNoCopyOnceTheTargetReturnsWithoutTheDrive) {
  add_drive_to_first_target();
  EXPECT_OK(change_target(first->name, "PREPARE_STOP").get_status());
  first->crash();
  first->drives.erase(first->drives.begin());
  first->start();
  EXPECT_TRUE(complete_copies());
}

TEST_F(FormerReplicaTest, PlannedStopDefersNoCopyOnceTheTargetIsDrained) {
  EXPECT_OK(change_target(first->name, "PREPARE_STOP").get_status());
  first->crash();
  simulation.run_for(2s);
  EXPECT_OK(change_target(first->name, "DRAIN").get_status());
  EXPECT_TRUE(complete_copies());
}

TEST_F(FormerReplicaTest, SalvageMergesOntoADriveWithFreeSpace) {
  first->crash();
  simulation.run_for(100ms);
  StubTarget& third = get_replica_target(1);
  third.drives[0].used_bytes = drive_bytes;
  second->crash();
  simulation.run_for(5s);
  const auto salvage =
      start_task(call_admin("salvage_volume { name: 'v' assumed_lost: '" + first->name + "' }"));
  simulation.run_for(1s);
  ASSERT_EQ(get_group().phase(), pb::GROUP_PHASE_SALVAGING);
  EXPECT_THAT(describe_replicas(), ElementsAre(testing::_, third.name));
}

}  // namespace
}  // namespace twinblock::manager
