// E4 and R5: which replicas may serve after restarts that may have cost a drive its newest commits.
#include "protocol/group_record.h"
#include "unit/manager/manager_fixture.h"

namespace twinblock::manager {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class RestartTest : public MirrorFixture {
 protected:
  void crash_both_replicas() {
    crash_manager(0);
    first->crash();
    second->crash();
    start_manager_process(0);
  }
  void power_off_both_replicas() {
    crash_both_replicas();
    first->lose_power();
    second->lose_power();
  }
  void report_out_of_space(StubTarget& target) {
    target.send_heartbeat(parse_message<pb::ShardHeartbeat>(
        fmt::format("copies {{ group_id: 1 out_of_space_epoch: {} }}", get_group().epoch())));
    simulation.run_for(20ms);
  }
  // Leaves `second` in_sync, and returns the target of the syncing replica.
  StubTarget& replace_first_replica() {
    first->crash();
    simulation.run_for(20ms);
    return get_replica_target(1);
  }
};

TEST_F(RestartTest, ReplicaWithDiscardedCommitWaitsForItsMirror) {
  start(5);
  power_off_both_replicas();
  ++first->drives[0].discarded_record_count;
  first->start();
  simulation.run_for(10s);
  crash_manager(0);
  start_manager_process(0);
  simulation.run_for(300s);
  EXPECT_EQ(get_group().epoch(), 1);
  EXPECT_EQ(get_status().health(), "unavailable");
  EXPECT_THAT(get_status().problems(0).description(), HasSubstr("last commit"));
  EXPECT_THAT(get_status().problems(0).action(), HasSubstr("bring back " + second->name));
  second->start();
  EXPECT_TRUE(complete_copies());
  EXPECT_THAT(describe_replicas(), ElementsAre(first->name, second->name));
}

TEST_F(RestartTest, OnlyAcceptingTornBlocksEndsTheWaitForAMirror) {
  start(5);
  power_off_both_replicas();
  ++first->drives[0].discarded_record_count;
  first->start();
  simulation.run_for(5s);
  set_copies_completing(true);
  EXPECT_EQ(run_admin("salvage_volume { name: 'v' }").get_code(), ErrorCode::kBusy);
  expect_admin("confirm_drives {}");
  simulation.run_for(90s);
  EXPECT_EQ(get_status().problems(0).wait_cause(), pb::WAIT_CAUSE_UNKNOWN_TAIL);
  expect_admin("confirm_drives { accept_torn_blocks: true }");
  EXPECT_TRUE(wait_for_health("ok"));
  EXPECT_EQ(&get_replica_target(0), first);
}

TEST_F(RestartTest, ReplicasThatDiscardedOnlyCommitsAboveTheirCountersMerge) {
  start();
  crash_both_replicas();
  for (StubTarget* target : {first, second}) {
    ++target->drives[0].discarded_record_count;
    target->start();
  }
  EXPECT_TRUE(complete_copies());
}

TEST_F(RestartTest, OnlyInSyncReplicaMergesWithSyncingOne) {
  start();
  StubTarget& replacement = replace_first_replica();
  second->crash();
  second->start();
  simulation.run_for(100ms);
  EXPECT_EQ(get_group().phase(), pb::GROUP_PHASE_MERGING);
  EXPECT_THAT(describe_replicas(), ElementsAre(second->name, replacement.name + " syncing"));
  second->completes_copies = true;
  simulation.run_for(500ms);
  EXPECT_EQ(get_group().phase(), pb::GROUP_PHASE_SERVING);
  EXPECT_EQ(get_group().replicas(1).join_epoch(), 2);
}

TEST_F(RestartTest, RestartedSyncingReplicaRejoinsAfterTheMerge) {
  start(5);
  StubTarget& replacement = replace_first_replica();
  second->lose_power();
  replacement.lose_power();
  ++second->drives[0].discarded_record_count;
  second->start();
  simulation.run_for(120s);
  EXPECT_THAT(get_status().problems(0).action(), HasSubstr("bring back " + replacement.name));
  replacement.start();
  simulation.run_for(100ms);
  EXPECT_EQ(get_group().replicas(1).join_epoch(), 2);
  second->completes_copies = true;
  simulation.run_for(500ms);
  EXPECT_EQ(get_group().phase(), pb::GROUP_PHASE_SERVING);
  EXPECT_EQ(get_group().replicas(1).join_epoch(), get_group().epoch());
}

TEST_F(RestartTest, ReplicaWithoutSpaceForTheMergeRejoinsOnceItsMirrorIsComplete) {
  start();
  power_off_both_replicas();
  first->start();
  second->start();
  simulation.run_for(10s);
  report_out_of_space(*first);
  EXPECT_EQ(get_group().phase(), pb::GROUP_PHASE_MERGING);
  EXPECT_EQ(get_status().problems(0).wait_cause(), pb::WAIT_CAUSE_NO_SPACE);
  EXPECT_EQ(run_admin("salvage_volume { name: 'v' }").get_code(), ErrorCode::kBusy);
  second->completes_copies = true;
  simulation.run_for(500ms);
  EXPECT_EQ(get_group().phase(), pb::GROUP_PHASE_SERVING);
  EXPECT_THAT(describe_replicas(), ElementsAre(second->name, first->name + " syncing"));
  EXPECT_EQ(get_group().replicas(1).join_epoch(), get_group().epoch());
  EXPECT_TRUE(complete_copies());
}

TEST_F(RestartTest, FullReplicasAllCompleteTheirMerge) {
  start();
  power_off_both_replicas();
  first->start();
  second->start();
  simulation.run_for(10s);
  report_out_of_space(*first);
  report_out_of_space(*second);
  second->completes_copies = true;
  simulation.run_for(500ms);
  EXPECT_EQ(get_group().phase(), pb::GROUP_PHASE_MERGING);
  first->completes_copies = true;
  simulation.run_for(500ms);
  EXPECT_EQ(get_group().phase(), pb::GROUP_PHASE_SERVING);
  EXPECT_THAT(describe_replicas(), ElementsAre(first->name, second->name));
}

TEST_F(RestartTest, SalvageWithoutSpaceNamesTheCauseAndMovesToAnAddedTarget) {
  start(5);
  StubTarget& replacement = replace_first_replica();
  for (StubTarget& target : targets) target.drives[0].used_bytes = drive_bytes;
  second->crash();
  simulation.run_for(5s);
  const auto salvage =
      start_task(call_admin("salvage_volume { name: 'v' assumed_lost: '" + first->name + "' }"));
  simulation.run_for(1s);
  report_out_of_space(replacement);
  EXPECT_EQ(get_status().problems(0).wait_cause(), pb::WAIT_CAUSE_NO_SPACE);
  EXPECT_THAT(get_status().problems(0).description(), HasSubstr("drives are full"));
  StubTarget& added_target = add_target();
  added_target.start();
  simulation.run_for(1s);
  report_out_of_space(replacement);
  EXPECT_TRUE(wait_for_success(salvage));
  EXPECT_EQ(&get_replica_target(0), &added_target);
}

TEST_F(RestartTest, SalvageWithTheMostSourcesMovesToTheOnlyDriveWithSpace) {
  start(kMaxReplicaCount + 1);
  // Each of the other targets becomes a replica once.
  for (int index = 1; index < kMaxReplicaCount; ++index)
    EXPECT_OK(change_target(get_replica_target(1).name, "PREPARE_STOP").get_status());
  for (StubTarget& target : targets) target.drives[0].used_bytes = drive_bytes;
  first->crash();
  simulation.run_for(5s);
  StubTarget& nearly_full_target = add_target();
  nearly_full_target.drives[0].used_bytes = drive_bytes / 100 * 95 - 4096;
  nearly_full_target.start();
  simulation.run_for(1s);
  StubTarget& empty_target = add_target();
  empty_target.start();
  simulation.run_for(1s);
  EXPECT_TRUE(wait_for_success(start_task(call_admin("salvage_volume { name: 'v' }"))));
  EXPECT_EQ(&get_replica_target(0), &empty_target);
}

TEST_F(RestartTest, NewLeaderRestartsAMergeWithADamagedReplica) {
  start(5);
  power_off_both_replicas();
  first->start();
  second->start();
  simulation.run_for(10s);
  const uint32_t merge_epoch = get_group().epoch();
  // Without a majority, the leader stores the damage but proposes no epoch.
  std::vector<StubTarget*> other_targets;
  for (StubTarget& target : targets) {
    if (&target != first && &target != second) other_targets.push_back(&target);
  }
  for (StubTarget* target : other_targets) target->crash();
  simulation.run_for(1s);
  first->send_heartbeat(parse_message<pb::ShardHeartbeat>(
      fmt::format("epoch_requests {{ group_id: 1 epoch: {} is_damaged: true }}", merge_epoch)));
  simulation.run_for(1s);
  crash_manager(0);
  for (StubTarget* target : other_targets) target->start();
  start_manager_process(0);
  simulation.run_for(10s);
  // E6: beside a damaged map, the mirror needs a proof.
  EXPECT_EQ(get_group().epoch(), merge_epoch);
  expect_admin("confirm_drives {}");
  simulation.run_for(10s);
  EXPECT_GT(get_group().epoch(), merge_epoch);
  EXPECT_TRUE(get_group().replicas(0).has_damaged_map());
}

TEST_F(RestartTest, RequestedRejoinNeverRemovesTheLastInSyncReplica) {
  start();
  const auto request_rejoin = [&](StubTarget& target) {
    target.send_heartbeat(parse_message<pb::ShardHeartbeat>(fmt::format(
        "epoch_requests {{ group_id: 1 epoch: {} is_rejoin_requested: true }}", get_group().epoch())));
    simulation.run_for(20ms);
  };
  request_rejoin(*first);
  EXPECT_THAT(describe_replicas(), ElementsAre(second->name, first->name + " syncing"));
  request_rejoin(*second);
  EXPECT_THAT(describe_replicas(), ElementsAre(second->name, first->name + " syncing"));
}

TEST_F(RestartTest, SalvageEpochListsWritesThatOneReplicaServedAlone) {
  start(2);
  second->unsettled_ranges = {
      parse_message<pb::VersionedRange>("volume_id: 1 first_block: 7 block_count: 1")};
  first->crash();
  simulation.run_for(1s);
  crash_both_replicas();
  first->start();
  simulation.run_for(5s);
  expect_admin("confirm_metadata {}");
  start_task(call_admin("salvage_volume { name: 'v' }"));
  simulation.run_for(1s);
  ASSERT_EQ(get_group().unmirrored_writes_size(), 1);
  EXPECT_EQ(get_group().unmirrored_writes(0).first_block(), 7);
  // The former replica has missed no acknowledged write, so it proves the other blocks if they are settled.
  const pb::SalvageSource source = get_group().replicas(0).salvage_source();
  EXPECT_EQ(source.continuous_since_epoch(), source.complete_through_epoch() + 1);
  EXPECT_LT(source.complete_through_epoch() + 1, get_group().epoch());
}

// The registration of a dead process arrives after the manager has heard a higher commit sequence.
TEST_F(RestartTest, DelayedRegistrationIsNotARollback) {
  start(5);
  const StubDrive snapshot = first->drives[0];
  first->drives[0].commit_sequence += 100;
  simulation.run_for(3s);
  crash_both_replicas();
  const StubDrive current = std::exchange(first->drives[0], snapshot);
  first->crashes_after_registration = true;
  first->start();
  simulation.run_for(5s);
  first->drives[0] = current;
  first->crashes_after_registration = false;
  first->start();
  EXPECT_TRUE(wait_for_health("degraded", 120s));
  EXPECT_EQ(&get_replica_target(0), first);
}

// A registration that waited behind a paused manager predates an epoch that the drive has confirmed since.
TEST_F(RestartTest, RegistrationWithOldEpochIsNotARollbackUnlessRepeated) {
  start();
  const StubDrive snapshot = second->drives[0];
  replace_first_replica();
  const StubDrive current = std::exchange(second->drives[0], snapshot);
  second->register_again();
  second->drives[0] = current;
  simulation.run_for(10s);
  EXPECT_TRUE(complete_copies());
  EXPECT_EQ(&get_replica_target(0), second);
}

}  // namespace
}  // namespace twinblock::manager
