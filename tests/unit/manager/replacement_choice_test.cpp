// E3 and R6: which drive supplies the missing copy of a group.
#include <gtest/gtest-spi.h>

#include "protocol/group_record.h"
#include "unit/manager/layout_fixture.h"

namespace twinblock::manager {
namespace {

using testing::Contains;
using testing::HasSubstr;

TEST_F(MirrorFixture, OriginalOfAThinVolumeRejoinsWhileMostDataIsUncopied) {
  start();
  first->crash();
  simulation.run_for(3s);
  get_replica_target(1).send_heartbeat(parse_message<pb::ShardHeartbeat>(
      fmt::format("copies {{ group_id: {} total_bytes: 2048 compared_bytes: 1956 copied_bytes: 4 "
                  "estimated_remaining_bytes: 92 }}",
                  get_group().group_id())));
  first->start();
  simulation.run_for(3s);
  EXPECT_THAT(describe_replicas(), Contains(first->name + " syncing"));
}

TEST_F(MirrorFixture, UnreachableReplicaLeavesAfterItsExclusionAlthoughThePoolIsOvercommitted) {
  options.overcommit_ratio = 1;
  start(2);
  drive_bytes = 48 * kMiB;
  for (int count = 0; count < 4; ++count) add_target().start();
  for (const char* name : {"a", "b"}) EXPECT_OK(attach(add_node(name), "SHARED").get_status());
  simulation.run_for(20s);
  set_copies_completing(false);
  for (int count = 0; count < 10; ++count) {
    for (const StubNode& node : nodes) node.report_unreachable({first->name, second->name});
    simulation.run_for(500ms);
  }
  simulation.run_for(60s);
  ASSERT_THAT(get_status().DebugString(), HasSubstr("is slow"));
  set_copies_completing(true);
  simulation.run_for(30s);
  EXPECT_THAT(describe_replicas(), testing::Each(testing::Not(testing::AnyOf(first->name, second->name))));
}

TEST_F(LayoutFixture, OriginalWithoutSpaceGivesTheCopyBackToItsReplacement) {
  options.groups_per_volume = 1;
  start_pool(2, 2);
  create_volume("v");
  simulation.run_for(1s);
  set_copies_completing(false);
  StubTarget& target = get_replica_target(1);
  const auto get_drive = [&] {
    return &*std::ranges::find(target.drives, get_group().replicas(1).drive_uuid(), &StubDrive::uuid);
  };
  const auto report_no_space = [&] {
    target.send_heartbeat(parse_message<pb::ShardHeartbeat>(fmt::format(
        "copies {{ group_id: {} out_of_space_epoch: {} }}", get_group().group_id(), get_group().epoch())));
    simulation.run_for(10s);
  };
  StubDrive* const original = get_drive();
  original->health = pb::DRIVE_HEALTH_HUNG;
  simulation.run_for(5s);
  StubDrive* const replacement = get_drive();
  ASSERT_NE(replacement, original);
  original->health = pb::DRIVE_HEALTH_OK;
  simulation.run_for(20s);
  ASSERT_EQ(get_drive(), original);
  report_no_space();
  ASSERT_EQ(get_drive(), replacement);
  report_no_space();
  const uint32_t epoch = get_group().epoch();
  report_no_space();
  EXPECT_EQ(get_group().epoch(), epoch) << "the copy alternates between two full drives";
}

// Both targets have omitted data of every group, and have gained an empty drive.
class OmittedDataMoveTest : public LayoutFixture {
 protected:
  void SetUp() override {
    start_pool(2, 1);
    create_volumes(4, 512 * kMiB);
    for (StubTarget& target : targets) {
      target.drives.push_back({.uuid = target.name + "-drive-2", .capacity_bytes = drive_bytes});
      target.register_again();
    }
    simulation.run_for(5s);
    ASSERT_GT(expect_admin("plan_rebalance {}").rebalance_plan().moves_size(), 0);
    for (size_t index = 0; index < omitting_target_count_; ++index) {
      StubDrive& drive = targets[index].drives[0];
      for (const auto& [group_id, replica] : drive.replicas) drive.omitted_data_group_ids.push_back(group_id);
    }
    simulation.run_for(5s);
    set_copies_completing(false);
    start_task(call_admin(rebalance_command_));
    simulation.run_for(30s);
  }

  size_t omitting_target_count_ = 2;

 private:
  const std::string rebalance_command_ = "rebalance {}";
};

TEST_F(OmittedDataMoveTest, NoReplicaLeavesBeforeItsCopy) {
  for (const char* name : {"v1", "v2", "v3", "v4"}) {
    for (const pb::AdminReply reply = show_volume(name); const pb::GroupRecord& group : reply.groups())
      EXPECT_EQ(std::ranges::count_if(group.replicas(), is_in_sync), 2);
  }
}

class OneOmittingTargetTest : public OmittedDataMoveTest {
 protected:
  OneOmittingTargetTest() { omitting_target_count_ = 1; }
};

TEST_F(OneOmittingTargetTest, OnlyTheReplicasThatLackDataMoveToTheNewDrive) {
  EXPECT_FALSE(targets[0].drives[1].replicas.empty());
  EXPECT_TRUE(targets[1].drives[1].replicas.empty());
}

using KnownIssueOfOmittedData = OmittedDataMoveTest;

TEST_F(KnownIssueOfOmittedData, RebalanceUsesTheNewDrives) {
  const bool are_new_drives_unused =
      targets[0].drives[1].replicas.empty() && targets[1].drives[1].replicas.empty();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(are_new_drives_unused), "are_new_drives_unused");
}

TEST_F(LayoutFixture, ReplicaDoesNotMoveWithinATargetOfAnEarlierRelease) {
  start_processes(0);
  for (int count = 0; count < 2; ++count) {
    add_target().runs_previous_release = true;
    targets.back().start();
  }
  simulation.run_for(3s);
  bootstrap_cluster();
  create_volumes(4, 512 * kMiB);
  for (StubTarget& target : targets) {
    target.drives.push_back({.uuid = target.name + "-drive-2", .capacity_bytes = drive_bytes});
    target.register_again();
  }
  simulation.run_for(5s);
  const pb::RebalancePlan plan = expect_admin("plan_rebalance {}").rebalance_plan();
  EXPECT_EQ(plan.moves_size(), 0);
  EXPECT_THAT(plan.obstacle(), HasSubstr("release 1.2.0"));
}

}  // namespace
}  // namespace twinblock::manager
