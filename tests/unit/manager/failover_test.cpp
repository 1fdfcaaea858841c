#include "protocol/group_record.h"
#include "unit/manager/manager_fixture.h"

namespace twinblock::manager {
namespace {

using testing::ElementsAre;
using testing::EndsWith;
using testing::HasSubstr;

class FailoverTest : public MirrorFixture {
 protected:
  void crash_target(StubTarget& target) {
    target.crash();
    simulation.run_for(20ms);
  }
  void start_target(StubTarget& target) {
    target.start();
    simulation.run_for(100ms);
  }
  void restart_cluster_without(const StubTarget& absent_target) {
    crash_manager(0);
    for (StubTarget& target : targets) target.crash();
    start_manager_process(0);
    for (StubTarget& target : targets) {
      if (&target != &absent_target) target.start();
    }
  }
  // From all nodes, every 500 ms.
  void send_reports(const std::vector<std::string>& target_names, int report_count) {
    for (int count = 0; count < report_count; ++count) {
      for (const StubNode& node : nodes) node.report_unreachable(target_names);
      simulation.run_for(500ms);
    }
  }
  void report_damage(StubTarget& target, uint32_t epoch) {
    target.send_heartbeat(parse_message<pb::ShardHeartbeat>(
        fmt::format("epoch_requests {{ group_id: 1 epoch: {} is_damaged: true }}", epoch)));
    simulation.run_for(20ms);
  }
  std::string get_problems() {
    std::string text;
    for (const pb::ClusterStatus status = get_status(); const pb::Problem& problem : status.problems()) {
      text += problem.DebugString();
    }
    return text;
  }
};

TEST_F(FailoverTest, ResetAddsSyncingReplacementWithinMilliseconds) {
  start();
  StubNode& node = add_node("node");
  ASSERT_TRUE(attach(node, "SHARED").is_ok());
  const uint32_t group_id = get_group().group_id();
  first->crash();
  EXPECT_TRUE(simulation.run_until([&] { return node.epochs[group_id] == 2; }, 10ms));
  EXPECT_THAT(describe_replicas(), ElementsAre(second->name, EndsWith("syncing")));
  EXPECT_EQ(get_group().replicas(1).join_epoch(), 2);
  EXPECT_EQ(get_status().health(), "degraded");
  EXPECT_TRUE(complete_copies(3s));
  EXPECT_EQ(get_group().replicas(1).join_epoch(), 2);
  EXPECT_EQ(get_replica_target(1).volumes.begin()->second.attachments_size(), 1);
}

TEST_F(FailoverTest, SilenceRemovesTargetAfterOneSecondAndNotBefore) {
  start();
  get_process(*first).pause();
  simulation.run_for(700ms);
  EXPECT_EQ(get_group().epoch(), 1);
  simulation.run_for(420ms);
  EXPECT_THAT(describe_replicas(), ElementsAre(second->name, EndsWith("syncing")));
}

TEST_F(FailoverTest, EpochIsPublishedOnlyAfterEveryInstallAndAbandonedIfReplicaDies) {
  start(3);
  StubTarget& spare = *std::ranges::find(targets, 0, &StubTarget::count_replicas);
  spare.is_holding_updates = true;
  crash_target(*first);
  EXPECT_EQ(get_group().epoch(), 1);
  crash_target(spare);
  EXPECT_EQ(get_group().epoch(), 1);
  expect_admin("confirm_metadata {}");
  simulation.run_for(20ms);
  EXPECT_EQ(get_group().epoch(), 3);
  EXPECT_THAT(describe_replicas(), ElementsAre(second->name));
  EXPECT_THAT(get_problems(), HasSubstr("no second target"));
}

TEST_F(FailoverTest, ReturnedOriginalCopiesAndReplacementStaysUntilGroupIsWhole) {
  start();
  crash_target(*first);
  StubTarget& replacement = get_replica_target(1);
  simulation.run_for(10s);
  start_target(*first);
  EXPECT_THAT(describe_replicas(),
              ElementsAre(second->name, replacement.name + " syncing", first->name + " syncing"));
  EXPECT_EQ(first->copy_epochs.size(), 1);
  EXPECT_TRUE(replacement.copy_epochs.empty());
  EXPECT_EQ(replacement.count_replicas(), 1);
  EXPECT_TRUE(complete_copies());
  EXPECT_THAT(describe_replicas(), ElementsAre(second->name, first->name));
  simulation.run_for(100ms);
  EXPECT_EQ(replacement.count_replicas(), 0);
}

TEST_F(FailoverTest, FormerReplicaIsDeletedWhenItReturnsToWholeGroup) {
  start();
  crash_target(*first);
  EXPECT_TRUE(complete_copies());
  start_target(*first);
  EXPECT_EQ(first->count_replicas(), 0);
}

TEST_F(FailoverTest, WrongSurvivorDoesNotServe) {
  start();
  crash_target(*first);
  crash_target(*second);
  start_target(*first);
  simulation.run_for(120s);
  EXPECT_EQ(get_group().epoch(), 2);
  EXPECT_EQ(get_status().health(), "unavailable");
  EXPECT_THAT(get_problems(), HasSubstr("bring back " + second->name));
  EXPECT_EQ(first->count_replicas(), 1);
  start_target(*second);
  EXPECT_TRUE(complete_copies());
}

TEST_F(FailoverTest, ColdStartMergesWithoutReplacement) {
  start();
  restart_cluster_without(*second);
  simulation.run_for(55s);
  start_target(*second);
  EXPECT_EQ(get_group().phase(), pb::GROUP_PHASE_MERGING);
  EXPECT_TRUE(complete_copies(1s));
  EXPECT_THAT(describe_replicas(), ElementsAre(first->name, second->name));
  EXPECT_EQ(get_group().epoch(), 3);
}

TEST_F(FailoverTest, ColdStartWaitsOneMinuteBeforeItReplacesAbsentReplica) {
  start(5);
  restart_cluster_without(*second);
  simulation.run_for(58s);
  EXPECT_EQ(get_group().epoch(), 1);
  EXPECT_EQ(get_status().health(), "unavailable");
  EXPECT_THAT(get_problems(), HasSubstr("bring back " + second->name + "; to end the wait"));
  simulation.run_for(7s);
  EXPECT_THAT(describe_replicas(), ElementsAre(first->name, EndsWith("syncing")));
  EXPECT_TRUE(complete_copies(1s));
}

TEST_F(FailoverTest, DrainOfAbsentTargetEndsColdStartWait) {
  start(5);
  restart_cluster_without(*second);
  simulation.run_for(10s);
  EXPECT_OK(change_target(second->name, "DRAIN").get_status());
  simulation.run_for(100ms);
  EXPECT_THAT(describe_replicas(), ElementsAre(first->name, EndsWith("syncing")));
}

TEST_F(FailoverTest, RestartedReplicaInRunningClusterServesAfterTwoSecondsButDefersCopy) {
  start();
  first->crash();
  crash_target(*second);
  start_target(*first);
  simulation.run_for(2100ms);
  EXPECT_THAT(describe_replicas(), ElementsAre(first->name, EndsWith("syncing")));
  simulation.run_for(20s);
  EXPECT_EQ(get_replica_target(1).permission_count, 0);
  EXPECT_TRUE(complete_copies());
}

TEST_F(FailoverTest, EmptyTargetTakesNoMoreThanItsShareOfReplacements) {
  start_processes(0);
  for (int count = 0; count < 20; ++count) add_target(4).start();
  simulation.run_for(1s);
  bootstrap_cluster();
  for (int number = 0; number < 100; ++number) create_volume(fmt::format("v{}", number), kGiB);
  StubTarget& empty_target = add_target(4);
  start_target(empty_target);
  set_copies_completing(false);
  const size_t lost_count = targets[0].count_replicas();
  ASSERT_GE(lost_count, 80);
  crash_target(targets[0]);
  EXPECT_GT(empty_target.count_replicas(), 0);
  EXPECT_LE(empty_target.count_replicas(), 2 * lost_count / 20 + 1) << lost_count;
}

TEST_F(FailoverTest, RolledBackDriveIsNeverInSync) {
  start();
  const StubDrive snapshot = first->drives[0];
  first->drives[0].commit_sequence += 100;
  simulation.run_for(3s);
  crash_manager(0);
  first->crash();
  second->crash();
  first->drives[0] = snapshot;
  start_manager_process(0);
  first->start();
  simulation.run_for(10s);
  // The verdict must survive although the drive's commit sequence catches up.
  first->drives[0].commit_sequence += 1000;
  crash_manager(0);
  start_manager_process(0);
  simulation.run_for(60s);
  EXPECT_EQ(get_status().health(), "unavailable");
  start_target(*second);
  EXPECT_THAT(describe_replicas(), ElementsAre(second->name, first->name + " syncing"));
  EXPECT_TRUE(complete_copies());
}

TEST_F(FailoverTest, DriveThatLacksActiveEpochIsNeverInSync) {
  start();
  crash_manager(0);
  first->crash();
  second->crash();
  first->drives[0].replicas.clear();
  start_manager_process(0);
  first->start();
  simulation.run_for(60s);
  EXPECT_EQ(get_status().health(), "unavailable");
}

TEST_F(FailoverTest, ClonedAndForeignDrivesAreRefused) {
  start();
  StubTarget& other = add_target(2);
  other.drives[0] = first->drives[0];
  other.drives[1].health = pb::DRIVE_HEALTH_FOREIGN;
  start_target(other);
  EXPECT_THAT(get_problems(), HasSubstr("is duplicate"));
  EXPECT_THAT(get_problems(), HasSubstr("is foreign"));
  EXPECT_EQ(get_group().epoch(), 1);
}

TEST_F(FailoverTest, SwappedDrivesAreIdentified) {
  start();
  crash_manager(0);
  first->crash();
  second->crash();
  std::swap(first->drives, second->drives);
  start_manager_process(0);
  first->start();
  second->start();
  EXPECT_TRUE(complete_copies());
  EXPECT_THAT(describe_replicas(), ElementsAre(second->name, first->name));
}

TEST_F(FailoverTest, HungDriveIsReplacedAndNamedButFullDriveIsKept) {
  start();
  second->drives[0].used_bytes = drive_bytes;
  first->drives[0].health = pb::DRIVE_HEALTH_HUNG;
  simulation.run_for(250ms);
  EXPECT_THAT(describe_replicas(), ElementsAre(second->name, EndsWith("syncing")));
  EXPECT_THAT(get_problems(), HasSubstr(first->name + " is hung"));
  EXPECT_THAT(get_problems(), HasSubstr("100% full"));
}

TEST_F(FailoverTest, DriveThatConfirmsNoInstallIsAvoided) {
  start();
  for (StubTarget& target : targets) target.is_holding_updates = &target != second;
  crash_target(*first);
  simulation.run_for(6s);
  EXPECT_THAT(get_problems(), HasSubstr("is hung"));
  simulation.run_for(5s);
  EXPECT_THAT(describe_replicas(), ElementsAre(second->name));
  for (StubTarget& target : targets) {
    if (&target != first) target.release_updates();
  }
  EXPECT_TRUE(complete_copies());
}

TEST_F(FailoverTest, SlowDriveIsDrainedAfter30Seconds) {
  start();
  set_copies_completing(true);
  first->drives[0].latency_us = 10000;
  simulation.run_for(25s);
  EXPECT_EQ(get_group().epoch(), 1);
  simulation.run_for(10s);
  EXPECT_EQ(first->count_replicas(), 0);
  EXPECT_THAT(get_problems(), HasSubstr(first->name + " is slow"));
}

TEST_F(FailoverTest, FlappingTargetIsAdmittedWithBackoff) {
  start();
  for (int count = 0; count < 6; ++count) {
    crash_target(*first);
    start_target(*first);
  }
  EXPECT_EQ(get_target_state(first->name), "quarantined");
  EXPECT_EQ(find_replica(get_group(), first->drives[0].uuid), nullptr);
  simulation.run_for(10s);
  EXPECT_EQ(get_target_state(first->name), "up");
  EXPECT_THAT(describe_replicas(), testing::Contains(first->name + " syncing"));
}

TEST_F(FailoverTest, OneNodeEvictsNoTargetButTwoDo) {
  start();
  StubNode& node = add_node("node-1");
  StubNode& other_node = add_node("node-2");
  for (int count = 0; count < 20; ++count) {
    simulation.run_for(500ms);
    node.report_unreachable({first->name});
    // This one is cut off from everything.
    other_node.report_unreachable({"target-1", "target-2", "target-3", "target-4"});
  }
  EXPECT_EQ(get_group().epoch(), 1);
  send_reports({first->name}, 1);
  EXPECT_THAT(describe_replicas(), ElementsAre(second->name, EndsWith("syncing")));
}

TEST_F(FailoverTest, ReportsOfLateNodesCountOnlyAfterTheirConnectionsHaveRecovered) {
  start();
  add_node("node-1");
  add_node("node-2");
  simulation.run_for(5s);
  send_reports({}, 1);
  for (StubNode& node : nodes) get_process(node).pause();
  simulation.run_for(1400ms);
  for (StubNode& node : nodes) get_process(node).resume();
  send_reports({first->name}, 4);
  EXPECT_EQ(get_group().epoch(), 1);
  send_reports({first->name}, 3);
  EXPECT_THAT(describe_replicas(), ElementsAre(second->name, EndsWith("syncing")));
}

TEST_F(FailoverTest, RestartedTargetIsNotEvictedBeforeTheNodesHaveDialedIt) {
  start();
  add_node("node-1");
  add_node("node-2");
  simulation.run_for(1s);
  crash_target(*first);
  start_target(*first);
  send_reports({first->name}, 7);  // The longest reconnect delay is 3 s.
  simulation.run_for(2s);
  EXPECT_EQ(get_target_state(first->name), "up");
  send_reports({first->name}, 2);
  EXPECT_EQ(get_target_state(first->name), "quarantined");
}

TEST_F(FailoverTest, BriefReportsAboutSeveralTargetsExcludeNone) {
  start(6);
  add_node("node-1");
  add_node("node-2");
  simulation.run_for(1s);
  send_reports({"target-1", "target-2"}, 4);
  EXPECT_EQ(get_target_state("target-1"), "up");
  EXPECT_EQ(get_target_state("target-2"), "up");
}

TEST_F(FailoverTest, ReportsExcludeOnlyStableMinority) {
  start(6);
  for (const char* name : {"node-1", "node-2", "node-3", "node-4"}) add_node(name);
  simulation.run_for(1s);
  const auto count_excluded_targets = [&] {
    return std::ranges::count(get_status().targets(), "quarantined", &pb::TargetStatus::state);
  };
  for (size_t count = 0; count < 20; ++count)
    send_reports({targets[count % 6].name, targets[(count + 1) % 6].name}, 2);
  EXPECT_EQ(count_excluded_targets(), 0);
  for (int count = 0; count < 20; ++count) {
    for (size_t index = 0; index < nodes.size(); ++index)
      nodes[index].report_unreachable({targets[index].name, targets[index ^ 1].name});
    simulation.run_for(500ms);
  }
  EXPECT_EQ(count_excluded_targets(), 0);
  send_reports({"target-1", "target-2"}, 10);
  EXPECT_EQ(count_excluded_targets(), 2);
}

TEST_F(FailoverTest, ReportedTargetStaysIfNothingCanReplaceIt) {
  start(2);
  add_node("node-1");
  add_node("node-2");
  send_reports({first->name}, 10);
  EXPECT_EQ(get_target_state(first->name), "quarantined");
  EXPECT_EQ(get_group().epoch(), 1);
}

TEST_F(FailoverTest, OverloadStretchesSilenceTimeout) {
  start_cluster(20);
  create_volume("v", 8 * kGiB);
  // Each target stalls now and then, for longer and longer.
  for (int count = 0; count < 300; ++count) {
    sim::Process& process = get_process(targets[count % targets.size()]);
    process.pause();
    simulation.schedule_event(std::min<Duration>(600ms + count * 20ms, 3s), [&process] { process.resume(); });
    simulation.run_for(200ms);
  }
  simulation.run_for(20s);
  for (const pb::AdminReply reply = show_volume("v"); const pb::GroupRecord& group : reply.groups()) {
    ASSERT_EQ(group.epoch(), 1);
  }
  get_process(targets[0]).pause();
  simulation.run_for(1150ms);
  EXPECT_EQ(get_target_state("target-1"), "down");
}

TEST_F(FailoverTest, ReportsOfNodesThatWereCutOffEvictNothing) {
  start();
  for (const char* name : {"node-1", "node-2"}) ASSERT_TRUE(attach(add_node(name), "READ_ONLY").is_ok());
  // The longer cut also closes the sessions.
  for (const int report_count : {8, 24, 40}) {
    for (StubNode& node : nodes) simulation.get_fabric().partition(get_process(node), managers[0].process);
    send_reports({first->name}, report_count);
    simulation.get_fabric().heal();
    send_reports({first->name}, 12);
    send_reports({}, 30);
    EXPECT_EQ(get_group().epoch(), 1) << report_count;
  }
}

TEST_F(FailoverTest, LockOnReturningFormerReplicaFencesNobody) {
  start();
  set_copies_completing(true);
  StubNode& node = add_node("node");
  const auto heartbeat = parse_message<pb::ShardHeartbeat>(
      fmt::format("old_locks {{ attachment_id: {} age_ms: 12000 }}", *attach(node, "SHARED")));
  get_process(*first).pause();
  simulation.run_for(12s);
  get_process(*first).resume();
  for (int count = 0; count < 50; ++count) {
    first->send_heartbeat(heartbeat);
    simulation.run_for(200ms);
  }
  EXPECT_TRUE(node.fenced_attachments.empty());
}

TEST_F(FailoverTest, DamagedReplicaWaitsForAbsentMirror) {
  start();
  crash_manager(0);
  second->crash();
  start_manager_process(0);
  wait_for_leader();
  simulation.run_for(600ms);
  report_damage(*first, 1);
  simulation.run_for(30s);
  EXPECT_EQ(get_status().health(), "unavailable");
  start_target(*second);
  EXPECT_EQ(get_group().phase(), pb::GROUP_PHASE_MERGING);
}

TEST_F(FailoverTest, ReplacementThatCannotReachSourceIsExchanged) {
  start();
  crash_target(*first);
  StubTarget& replacement = get_replica_target(1);
  replacement.unreachable_targets = {second->name};
  simulation.run_for(7s);
  // It has the only second copy of the new writes, so it leaves after its successor's copy.
  ASSERT_THAT(describe_replicas(),
              ElementsAre(second->name, replacement.name + " syncing", EndsWith("syncing")));
  StubTarget& successor = get_replica_target(2);
  successor.completes_copies = true;
  simulation.run_for(1s);
  EXPECT_THAT(describe_replicas(), ElementsAre(second->name, successor.name));
}

TEST_F(FailoverTest, CutOffOrPausedManagerChangesNothing) {
  start();
  StubNode& node = add_node("node");
  ASSERT_TRUE(attach(node, "SHARED").is_ok());
  sim::Process& manager_process = managers[0].process;
  for (const Duration duration : {3s, 9s, 12s, 40s}) {
    // One-way: an epoch proposed now would arrive, and stop its group.
    for (StubTarget& target : targets)
      simulation.get_fabric().block_link(get_process(target), manager_process);
    simulation.get_fabric().block_link(get_process(node), manager_process);
    simulation.run_for(duration);
    simulation.get_fabric().heal();
    simulation.run_for(20s);
    manager_process.pause();
    simulation.run_for(duration);
    manager_process.resume();
    simulation.run_for(20s);
    EXPECT_EQ(get_group().epoch(), 1) << duration / 1s;
  }
  EXPECT_TRUE(node.fenced_attachments.empty());
}

TEST_F(FailoverTest, DamagedReplicaRejoinsAsSyncing) {
  start();
  report_damage(*first, 1);
  EXPECT_THAT(describe_replicas(), ElementsAre(second->name, first->name + " syncing"));
  EXPECT_TRUE(complete_copies());
}

TEST_F(FailoverTest, SalvageUsesSyncingAndFormerReplicas) {
  start();
  crash_target(*first);
  StubTarget& replacement = get_replica_target(1);
  crash_target(*second);
  start_target(*first);
  EXPECT_EQ(change_target(second->name, "REMOVE").get_code(), ErrorCode::kBusy);
  const auto salvage = start_task(call_admin("salvage_volume { name: 'v' }"));
  simulation.run_for(1s);
  const pb::GroupRecord group = get_group();
  EXPECT_EQ(group.phase(), pb::GROUP_PHASE_SALVAGING);
  ASSERT_THAT(describe_replicas(), ElementsAre(replacement.name, first->name));
  EXPECT_EQ(group.replicas(0).salvage_source().continuous_since_epoch(), 2);
  EXPECT_EQ(group.replicas(0).salvage_source().complete_through_epoch(), 0);
  EXPECT_EQ(group.replicas(1).salvage_source().continuous_since_epoch(), 0);
  EXPECT_EQ(group.replicas(1).salvage_source().complete_through_epoch(), 1);
  replacement.completes_copies = true;
  EXPECT_TRUE(wait_for_success(salvage));
  EXPECT_THAT(describe_replicas(), ElementsAre(replacement.name, first->name + " syncing"));
  EXPECT_EQ(get_group().replicas(1).join_epoch(), get_group().epoch());
  EXPECT_EQ(change_target(second->name, "REMOVE").get_code(), ErrorCode::kBusy);
  ASSERT_TRUE(complete_copies());
  EXPECT_OK(change_target(second->name, "REMOVE").get_status());
}

TEST_F(FailoverTest, SalvageIsRefusedAfterTheSessionOfTheCompleteCopyHasTimedOut) {
  start(5);
  crash_target(*first);
  get_process(*second).pause();
  start_target(*first);
  simulation.run_for(60s);
  const Status status = simulation.run_task(call_admin("salvage_volume { name: 'v' }")).get_status();
  EXPECT_EQ(status.get_code(), ErrorCode::kBusy);
  EXPECT_THAT(status.get_message(), testing::HasSubstr(second->name));
}

TEST_F(FailoverTest, NewLeaderRefusesASalvageWhileTheCompleteCopyIsSilent) {
  start(5);
  crash_target(*first);
  get_process(*second).pause();
  start_target(*first);
  simulation.run_for(3s);
  crash_manager(0);
  start_manager_process(0);
  simulation.run_for(60s);
  set_copies_completing(true);
  const Status status = run_admin("salvage_volume { name: 'v' }").get_status();
  EXPECT_EQ(status.get_code(), ErrorCode::kBusy);
  EXPECT_THAT(status.get_message(), testing::HasSubstr(second->name));
}

TEST_F(FailoverTest, SalvageNamesTheVolumesWhoseLostRangesAnEarlierLeaderHad) {
  start(5);
  crash_target(*first);
  StubTarget& replacement = get_replica_target(1);
  crash_target(*second);
  replacement.lost_ranges = {parse_message<pb::LostRange>(
      fmt::format("volume_id: {} size_bytes: 4096", show_volume("v").volume().volume().volume_id()))};
  const auto salvage =
      start_task(call_admin("salvage_volume { name: 'v' assumed_lost: '" + first->name + "' }"));
  simulation.run_for(1s);
  replacement.completes_copies = true;
  ASSERT_TRUE(wait_for_success(salvage));
  EXPECT_EQ((**salvage)->lost_ranges_size(), 1);
  EXPECT_THAT((**salvage)->unlisted_volume_names(), ElementsAre());

  crash_manager(0);
  start_manager_process(0);
  ASSERT_TRUE(complete_copies());
  EXPECT_THAT(expect_admin("salvage_volume { name: 'v' }").unlisted_volume_names(), ElementsAre("v"));
}

TEST_F(FailoverTest, ThreeCopiesSurviveTwoFailures) {
  start_with_one_group(5, 1, 3);
  StubTarget& survivor = get_replica_target(2);
  get_replica_target(0).crash();
  get_replica_target(1).crash();
  simulation.run_for(20ms);
  EXPECT_TRUE(complete_copies());
  EXPECT_EQ(get_group().replicas_size(), 3);
  EXPECT_EQ(survivor.count_replicas(), 1);
}

TEST_F(FailoverTest, EmptyGroupDoesNotAffectHealth) {
  start(5);
  expect_admin("delete_volume { name: 'v' }");
  first->crash();
  second->crash();
  simulation.run_for(1s);
  EXPECT_EQ(get_status().health(), "ok");
  create_volume("v");
  EXPECT_EQ(get_status().health(), "ok");
}

}  // namespace
}  // namespace twinblock::manager
