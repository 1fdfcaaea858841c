#include "unit/manager/manager_fixture.h"

namespace twinblock::manager {
namespace {

using PreparedStopTest = MirrorFixture;

TEST_F(PreparedStopTest, HalfOfTheTargetsLeaveAMajority) {
  start();
  StubTarget& spare = *std::ranges::find(targets, 0, &StubTarget::count_replicas);
  expect_admin(
      fmt::format("change_target {{ target_name: '{}' additional_target_names: '{}' action: "
                  "TARGET_ACTION_PREPARE_STOP }}",
                  first->name, spare.name));
  for (StubTarget* target : {first, &spare}) target->crash();
  crash_manager(0);
  start_manager_process(0);
  simulation.run_for(15s);
  EXPECT_EQ(get_status().health(), "degraded");
  ASSERT_TRUE(attach(add_node("a"), "EXCLUSIVE").is_ok());
  expect_admin("fence_node { volume_name: 'v' node_name: 'a' }");

  // Both vote again after their return.
  for (StubTarget* target : {first, &spare}) target->start();
  ASSERT_TRUE(complete_copies());
  simulation.run_for(15s);
  for (StubTarget* target : {first, &spare}) target->crash();
  EXPECT_TRUE(wait_for_health("unavailable"));
}

TEST_F(PreparedStopTest, StopBesideTwoDeadTargetsLeavesAMajority) {
  options.groups_per_volume = 1;
  start_cluster(5);
  create_volume("v");
  create_volume("w");
  std::vector<StubTarget*> dead_targets;
  for (const char* name : {"v", "w"})
    dead_targets.push_back(&get_target(show_volume(name).groups(0).replicas(0).target_name()));
  StubTarget& spare = *std::ranges::find(targets, 0, &StubTarget::count_replicas);
  set_copies_completing(false);
  for (StubTarget* target : dead_targets) target->crash();
  simulation.run_for(15s);
  expect_admin(
      fmt::format("change_target {{ target_name: '{}' action: TARGET_ACTION_PREPARE_STOP }}", spare.name));
  spare.crash();
  simulation.run_for(15s);
  EXPECT_EQ(get_status().health(), "degraded");
  ASSERT_TRUE(attach(add_node("a"), "EXCLUSIVE").is_ok());
  expect_admin("fence_node { volume_name: 'v' node_name: 'a' }");

  // The three that were absent are no majority any more.
  crash_manager(0);
  for (StubTarget& target : targets) {
    const bool was_absent = &target == &spare || std::ranges::count(dead_targets, &target) > 0;
    was_absent ? target.start() : target.crash();
  }
  start_manager_process(0);
  simulation.run_for(15s);
  EXPECT_EQ(run_admin("delete_volume { name: 'w' }").get_code(), ErrorCode::kUnavailable);
}

class StopBesideADeadTargetTest : public MirrorFixture {
 protected:
  StopBesideADeadTargetTest() {
    start(3);
    first->crash();
    simulation.run_for(1s);
    EXPECT_TRUE(complete_copies());
  }

  Status prepare_stop(const std::string& extra_fields = "") {
    return run_admin(
               fmt::format("change_target {{ target_name: '{}' action: TARGET_ACTION_PREPARE_STOP {} }}",
                           second->name, extra_fields))
        .get_status();
  }
};

TEST_F(StopBesideADeadTargetTest, IsRefusedWhileOnlyOneTargetWouldRemain) {
  const uint32_t epoch = get_group().epoch();
  const Status status = prepare_stop();
  EXPECT_EQ(status.get_code(), ErrorCode::kBusy);
  EXPECT_THAT(std::string(status.get_message()), testing::HasSubstr("bring back " + first->name));
  simulation.run_for(5s);
  EXPECT_EQ(get_group().epoch(), epoch);
  first->start();
  simulation.run_for(60s);
  EXPECT_OK(prepare_stop());
  EXPECT_EQ(get_group().replicas_size(), 2);
}

TEST_F(StopBesideADeadTargetTest, RestartIsAccepted) { EXPECT_OK(prepare_stop("is_restart: true")); }

// The process exits whatever the reply is.
TEST_F(StopBesideADeadTargetTest, RequestOfTheTargetItselfIsAccepted) {
  const auto statuses = get_status().targets();
  const uint64_t incarnation =
      std::ranges::find(statuses, second->name, &pb::TargetStatus::id)->incarnation();
  EXPECT_OK(prepare_stop(fmt::format("incarnation: {}", incarnation)));
}

TEST_F(PreparedStopTest, ClusterStopSealsTheTargetsThatReturnFromAPartition) {
  start(5);
  for (StubTarget& target : targets) {
    if (&target != first) simulation.get_fabric().partition(get_process(target), managers[0].process);
  }
  simulation.run_for(30s);
  const uint32_t epoch = get_group().epoch();
  EXPECT_EQ(run_admin("stop_cluster {}").get_code(), ErrorCode::kBusy);  // They may have restarted.
  simulation.get_fabric().heal();
  EXPECT_FALSE(complete_copies());
  EXPECT_EQ(get_group().epoch(), epoch);
  for (const StubTarget& target : targets) EXPECT_EQ(get_target_state(target.name), "stopped");
}

TEST_F(PreparedStopTest, ClusterStopSucceedsIfConnectedTargetsHaveLostADrive) {
  start();
  for (StubTarget& target : targets) {
    target.drives.push_back({.uuid = target.name + "-lost", .capacity_bytes = drive_bytes});
    target.register_again();
    simulation.run_for(1s);
    target.drives.pop_back();
    target.register_again();
  }
  simulation.run_for(5s);
  expect_admin("stop_cluster {}");
}

TEST_F(PreparedStopTest, DriveThatIsAddedToAStoppingTargetGetsNoReplica) {
  start();
  EXPECT_OK(change_target(first->name, "PREPARE_STOP").get_status());
  first->drives.push_back({.uuid = "added", .capacity_bytes = drive_bytes});
  first->register_again();
  simulation.run_for(15s);
  for (int index = 0; index < 8; ++index) create_volume(fmt::format("volume-{}", index));
  EXPECT_THAT(first->drives.back().replicas, testing::IsEmpty());
  EXPECT_EQ(get_target_state(first->name), "stopping");
}

}  // namespace
}  // namespace twinblock::manager
