// The problems and the progress that the status reports.
#include "protocol/problem.h"
#include "unit/manager/manager_fixture.h"

namespace twinblock::manager {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

class StatusTest : public MirrorFixture {
 protected:
  std::vector<std::string> list_causes() {
    std::vector<std::string> names;
    for (const pb::ClusterStatus status = get_status(); const pb::Problem& problem : status.problems()) {
      EXPECT_FALSE(problem.action().empty());
      names.push_back(get_cause_name(problem.cause()));
    }
    return names;
  }

  static void send_report(const StubNode& node, const std::string& text) {
    node.connection->send(parse_message<pb::ControlMessage>("ping {} peer_report {" + text + "}"));
  }
};

TEST_F(StatusTest, PlannedStopIsANoticeUntilItsDeferralEnds) {
  start();
  EXPECT_OK(change_target(first->name, "PREPARE_STOP").get_status());
  first->crash();
  simulation.run_for(20s);
  EXPECT_THAT(list_causes(), UnorderedElementsAre("planned_stop", "rebuild_deferred"));
  EXPECT_EQ(get_status().worst_severity(), pb::SEVERITY_NOTICE);
  EXPECT_EQ(get_status().rebuild().state(), pb::REBUILD_STATE_DEFERRED);
  simulation.run_for(285s);
  EXPECT_THAT(list_causes(), UnorderedElementsAre("target_down", "rebuilding"));
}

TEST_F(StatusTest, ReplicaThatLacksDataDegradesItsGroupAndKeepsItsMirrorRunning) {
  start();
  first->drives[0].omitted_data_group_ids = {first->drives[0].replicas.begin()->first};
  simulation.run_for(2s);
  EXPECT_EQ(get_status().health(), "degraded");
  EXPECT_EQ(get_status().degraded_group_count(), 1U);
  EXPECT_THAT(list_causes(), ElementsAre("rebuild_without_space"));
  EXPECT_THAT(std::string(change_target(second->name, "PREPARE_STOP").get_status().get_message()),
              HasSubstr("has the only copy of some blocks"));

  first->drives[0].omitted_data_group_ids.clear();
  simulation.run_for(2s);
  EXPECT_EQ(get_status().health(), "ok");
  EXPECT_OK(change_target(second->name, "PREPARE_STOP").get_status());
}

TEST_F(StatusTest, StalledRebuildLosesItsEstimate) {
  start();
  first->crash();
  simulation.run_for(8s);
  get_replica_target(1).send_heartbeat(parse_message<pb::ShardHeartbeat>(
      fmt::format("copies {{ group_id: {} copied_bytes: 524288 }}", get_group().group_id())));
  simulation.run_for(2s);
  const pb::RebuildStatus running = get_status().rebuild();
  EXPECT_EQ(running.state(), pb::REBUILD_STATE_RUNNING);
  EXPECT_GT(running.remaining_seconds(), 0);
  simulation.run_for(20s);
  const pb::RebuildStatus stalled = get_status().rebuild();
  EXPECT_EQ(stalled.state(), pb::REBUILD_STATE_STALLED);
  EXPECT_EQ(stalled.remaining_seconds(), 0);
  EXPECT_EQ(stalled.completed_fraction(), running.completed_fraction());
  EXPECT_THAT(list_causes(), UnorderedElementsAre("target_down", "rebuild_stalled"));
  ASSERT_TRUE(complete_copies());
  EXPECT_EQ(get_status().rebuild().state(), pb::REBUILD_STATE_IDLE);
}

TEST_F(StatusTest, DrainProgressNeverDecreases) {
  start_cluster(5);
  for (int index = 0; index < 12; ++index) create_volume(fmt::format("v{}", index), 256 * kMiB);
  EXPECT_OK(change_target("target-1", "DRAIN").get_status());
  double fraction = 0;
  for (pb::ClusterStatus status = get_status(); status.pending_move_count() > 0; status = get_status()) {
    EXPECT_GE(status.rebuild().completed_fraction(), fraction);
    fraction = status.rebuild().completed_fraction();
    simulation.run_for(2ms);
  }
  EXPECT_GT(fraction, 0);
}

TEST_F(StatusTest, SharedRackIsListedUntilARebalance) {
  start_processes(0);
  const auto start_target = [&](const std::string& rack) {
    StubTarget& target = add_target();
    target.rack = rack;
    target.start();
    simulation.run_for(3s);
  };
  start_target("left");
  start_target("left");
  bootstrap_cluster();
  create_volume("v");
  ASSERT_THAT(list_causes(), ElementsAre("shared_rack"));
  EXPECT_EQ(get_status().health(), "ok");
  EXPECT_THAT(get_status().problems(0).action(), HasSubstr("in another rack"));
  start_target("right");
  expect_admin("rebalance {}");
  simulation.run_for(30s);
  EXPECT_THAT(list_causes(), IsEmpty());
}

TEST_F(StatusTest, DeadNodeIsListedUntilItIsFenced) {
  start();
  StubNode& node = add_node("node-1");
  EXPECT_OK(attach(node, "EXCLUSIVE").get_status());
  simulation.run_for(10s);
  EXPECT_THAT(list_causes(), IsEmpty());
  node.connection.reset();
  simulation.run_for(6s);
  ASSERT_THAT(list_causes(), ElementsAre("node_down"));
  EXPECT_THAT(get_status().problems(0).volumes(), ElementsAre("v"));
  expect_admin("fence_node { volume_name: 'v' node_name: 'node-1' }");
  EXPECT_THAT(list_causes(), IsEmpty());
}

TEST_F(StatusTest, FailuresOfANodeAreListedByCauseAndExpire) {
  start();
  StubNode& node = add_node("node-1");
  EXPECT_OK(attach(node, "EXCLUSIVE").get_status());
  send_report(node,
              "link_failures { target_name: 'target-1' error_message: 'cannot resolve x' }"
              "link_failures { target_name: 'target-2' error_message: 'no reply' }"
              "link_failures { target_name: 'unknown' } io_failures { volume_id: 77 error_count: 1 }");
  send_report(node,
              fmt::format("io_failures {{ volume_id: {} error_count: 3 error_code: {} }}",
                          show_volume("v").volume().volume().volume_id(), to_integer(ErrorCode::kNoSpace)));
  simulation.run_for(1s);
  EXPECT_THAT(list_causes(), ElementsAre("writes_out_of_space", "dns_failure", "node_link_failed"));
  EXPECT_EQ(get_status().worst_severity(), pb::SEVERITY_CRITICAL);
  EXPECT_EQ(get_status().health(), "ok");
  simulation.run_for(62s);
  EXPECT_THAT(list_causes(), IsEmpty());
}

TEST_F(StatusTest, FailedLinkOfANodeListsOnlyItsVolumes) {
  start();
  create_volume("unattached");
  StubNode& node = add_node("node-1");
  EXPECT_OK(attach(node, "EXCLUSIVE").get_status());
  send_report(node, fmt::format("link_failures {{ target_name: '{}' }}", get_replica_target(0).name));
  simulation.run_for(1s);
  ASSERT_THAT(list_causes(), ElementsAre("node_link_failed"));
  EXPECT_THAT(get_status().problems(0).volumes(), ElementsAre("v"));
}

TEST_F(StatusTest, LongDeferralSurvivesAnotherStopRequestAndALeaderChange) {
  start_with_one_group(4, 2);
  StubTarget& target = get_replica_target(0);
  expect_admin(fmt::format(
      "change_target {{ target_name: '{}' action: TARGET_ACTION_PREPARE_STOP deferral_seconds: 600 }}",
      target.name));
  EXPECT_OK(change_target(target.name, "PREPARE_STOP").get_status());
  target.crash();
  crash_manager(wait_for_leader());
  simulation.run_for(500s);
  EXPECT_EQ(get_status().rebuild().state(), pb::REBUILD_STATE_DEFERRED);
  EXPECT_TRUE(wait_for_health("ok", 120s));
}

TEST_F(StatusTest, CopyCountChangeSurvivesALeaderChangeAndAFailure) {
  start_with_one_group(5, 2);
  set_copies_completing(false);
  expect_admin("update_volume { name: 'v' copy_count: 3 }");
  crash_manager(wait_for_leader());
  ASSERT_TRUE(wait_for_health("degraded"));
  get_replica_target(0).crash();
  ASSERT_TRUE(complete_copies());
  EXPECT_EQ(get_group().replicas_size(), 3);
  expect_admin("update_volume { name: 'v' copy_count: 2 }");
  simulation.run_for(10s);
  EXPECT_EQ(get_status().health(), "ok");
  EXPECT_EQ(get_group().replicas_size(), 2);
}

TEST_F(StatusTest, ThirdCopyNeedsAThirdTarget) {
  start(2);
  EXPECT_EQ(run_admin("update_volume { name: 'v' copy_count: 3 }").get_code(), ErrorCode::kNoSpace);
  EXPECT_EQ(run_admin("update_volume { name: 'v' copy_count: 1 }").get_code(), ErrorCode::kInvalidArgument);
  EXPECT_EQ(show_volume("v").volume().volume().copy_count(), 2);
}

TEST_F(StatusTest, NodeFenceAndItsRepetitionWaitForTheReplicas) {
  start();
  EXPECT_OK(attach(add_node("node-1"), "EXCLUSIVE").get_status());
  first->is_holding_repairs = true;
  const auto fence = start_task(call_admin("fence_whole_node { name: 'node-1' }"));
  simulation.run_for(500ms);
  const auto repetition = start_task(call_admin("fence_whole_node { name: 'node-1' }"));
  simulation.run_for(500ms);
  EXPECT_FALSE(fence->has_value() || repetition->has_value());
  first->release_repairs();
  EXPECT_TRUE(wait_for_success(fence) && wait_for_success(repetition));
}

TEST_F(StatusTest, ListsEveryProblem) {
  start_cluster(2);
  StubTarget& target = add_target(250);
  for (StubDrive& drive : target.drives) drive.used_bytes = drive.capacity_bytes / 100 * 85;
  target.start();
  simulation.run_for(2s);
  EXPECT_EQ(std::ranges::count(list_causes(), "drive_nearly_full"), 250);
}

}  // namespace
}  // namespace twinblock::manager
