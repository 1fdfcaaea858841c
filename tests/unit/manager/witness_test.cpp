// E6: the proofs with which a restarted replica may serve, and the waits without one.
#include "unit/manager/witness_fixture.h"

namespace twinblock::manager {
namespace {

using testing::Contains;
using testing::HasSubstr;

TEST_F(WitnessTest, ReplicaWithoutWitnessWaitsUntilItsMirrorReturns) {
  start_copies();
  stop_replicas(&StubTarget::lose_power);
  first->start();
  EXPECT_EQ(get_lasting_wait(), pb::WAIT_CAUSE_UNPROVEN_REPLICA);
  EXPECT_THAT(get_status().problems(0).action(),
              AllOf(HasSubstr(second->name), HasSubstr("twinblock cluster confirm-drives")));
  EXPECT_OK(change_target(second->name, "DRAIN").get_status());
  EXPECT_EQ(run_admin("salvage_volume { name: 'v' }").get_code(), ErrorCode::kBusy);
  EXPECT_EQ(get_lasting_wait(), pb::WAIT_CAUSE_UNPROVEN_REPLICA);
  second->start();
  EXPECT_TRUE(complete_copies());
}

TEST_F(WitnessTest, MergeResumesAfterTheSealedIncarnationHasLeftTheHistory) {
  start_copies();
  expect_admin("stop_cluster {}");
  for (int count = 0; count < 20; ++count) {
    stop_replicas(&StubTarget::lose_power);
    for (StubTarget& target : targets) {
      target.lose_power();
      auto& starts = *target.drives[0].history.mutable_starts();
      if (starts.size() == kMaxWitnessedIncarnationCount) starts.DeleteSubrange(0, 1);
      target.start();
    }
    simulation.run_for(10s);
    ASSERT_EQ(get_group().phase(), pb::GROUP_PHASE_MERGING);
  }
  EXPECT_TRUE(complete_copies());
}

TEST_F(WitnessTest, CounterProvesAReplicaAcrossFurtherRestarts) {
  start_copies();
  stop_replicas(&StubTarget::crash, 5);
  restart_without_registering(*first, 3);
  first->start();
  expect_serving(*first);
}

TEST_F(WitnessTest, ReportedCounterSurvivesAReboot) {
  start_copies();
  stop_replicas(&StubTarget::crash, 5);
  simulation.run_for(20s);
  first->start();
  simulation.run_for(500ms);
  ASSERT_EQ(get_group().epoch(), 1);
  stop_replicas(&StubTarget::lose_power);
  first->start();
  expect_serving(*first);
}

TEST_F(WitnessTest, CommitsOfLaterIncarnationsDoNotHideARestoredImage) {
  start_copies();
  const StubDrive image = first->drives[0];
  stop_replicas(&StubTarget::crash, 2);
  const StubDrive current = std::exchange(first->drives[0], image);
  restart_without_registering(*first, 5);
  ASSERT_GT(first->drives[0].commit_sequence, current.commit_sequence);
  first->start();
  EXPECT_EQ(get_lasting_wait(), pb::WAIT_CAUSE_NO_CURRENT_COPY);
  expect_admin("confirm_drives { accept_torn_blocks: true }");
  EXPECT_EQ(get_lasting_wait(), pb::WAIT_CAUSE_NO_CURRENT_COPY);
  first->lose_power();
  first->drives[0] = current;
  first->start();
  expect_serving(*first);
}

TEST_F(WitnessTest, RollbackStaysKnownWhenItsIncarnationLeavesTheHistory) {
  start_copies();
  const StubDrive image = first->drives[0];
  stop_replicas(&StubTarget::crash, 2);
  second->lose_power();
  first->drives[0] = image;
  first->start();
  EXPECT_EQ(get_lasting_wait(), pb::WAIT_CAUSE_NO_CURRENT_COPY);
  first->crash();
  restart_without_registering(*first, 5);
  first->drives[0].history.mutable_starts()->DeleteSubrange(0, 1);
  first->start();
  EXPECT_EQ(get_lasting_wait(), pb::WAIT_CAUSE_NO_CURRENT_COPY);
}

TEST_F(WitnessTest, ConfirmedReplicaMergesFromItsRolledBackMirror) {
  start_copies();
  const uint32_t join_epoch = get_group().replicas(1).join_epoch();
  const StubDrive image = second->drives[0];
  stop_replicas(&StubTarget::crash, 2);
  first->lose_power();
  second->drives[0] = image;
  first->start();
  second->start();
  ASSERT_EQ(get_lasting_wait(), pb::WAIT_CAUSE_UNPROVEN_REPLICA);
  expect_admin("confirm_drives {}");
  for (const bool is_interrupted : {false, true}) {
    if (is_interrupted) {
      stop_replicas(&StubTarget::crash);
      first->start();
      second->start();
    }
    simulation.run_for(20s);
    const pb::GroupRecord group = get_group();
    ASSERT_EQ(group.phase(), pb::GROUP_PHASE_MERGING) << is_interrupted;
    EXPECT_EQ(group.replicas(1).target_name(), second->name);
    EXPECT_EQ(group.replicas(1).state(), pb::REPLICA_STATE_SYNCING);
    EXPECT_EQ(group.replicas(1).join_epoch(), join_epoch);
    EXPECT_TRUE(group.replicas(1).has_unknown_tail());
  }
  EXPECT_TRUE(complete_copies());
  EXPECT_GT(get_group().replicas(1).join_epoch(), join_epoch);
}

TEST_F(WitnessTest, ConfirmedReplicaMergesWithAMirrorThatHasAnUnknownTail) {
  start_copies(3);
  stop_replicas(&StubTarget::lose_power);
  ++second->drives[0].discarded_record_count;
  first->start();
  second->start();
  ASSERT_EQ(get_lasting_wait(), pb::WAIT_CAUSE_UNPROVEN_REPLICA);
  expect_admin("confirm_drives {}");
  simulation.run_for(20s);
  const pb::GroupRecord group = get_group();
  ASSERT_EQ(group.phase(), pb::GROUP_PHASE_MERGING);
  ASSERT_EQ(group.replicas_size(), 2);
  EXPECT_FALSE(group.replicas(0).has_unknown_tail());
  EXPECT_EQ(group.replicas(1).target_name(), second->name);
  EXPECT_TRUE(group.replicas(1).has_unknown_tail());
  // The incomplete merge does not prove `second`.
  first->crash();
  EXPECT_EQ(get_lasting_wait(), pb::WAIT_CAUSE_UNKNOWN_TAIL);
  first->start();
  EXPECT_TRUE(complete_copies());
}

TEST_F(WitnessTest, RegistrationExposesALaterRestore) {
  start_copies();
  const StubDrive image = first->drives[0];
  stop_replicas(&StubTarget::lose_power, 2);
  first->start();
  EXPECT_EQ(get_lasting_wait(), pb::WAIT_CAUSE_UNPROVEN_REPLICA);
  first->lose_power();
  first->drives[0] = image;
  first->start();
  EXPECT_EQ(get_lasting_wait(), pb::WAIT_CAUSE_NO_CURRENT_COPY);
}

TEST_F(WitnessTest, CounterOfAnotherIncarnationProvesNothing) {
  start_copies();
  first->crash();
  const StubDrive old_image = first->drives[0];
  StubTarget& other_host = add_target(0);
  other_host.drives.push_back(old_image);
  other_host.start();
  first->drives.clear();
  first->start();
  ASSERT_TRUE(complete_copies());
  ASSERT_THAT(describe_replicas(), Contains(other_host.name));
  const StubDrive newer_image = other_host.drives[0];
  stop_replicas(&StubTarget::lose_power, 5);
  for (const StubDrive& image : {old_image, newer_image}) {
    first->crash();
    first->drives = {image};
    first->start();
    other_host.crash();
    other_host.drives.clear();
    other_host.start();
    EXPECT_NE(get_lasting_wait(), pb::WAIT_CAUSE_NONE);
  }
  EXPECT_EQ(get_lasting_wait(), pb::WAIT_CAUSE_UNPROVEN_REPLICA);
  second->start();
  EXPECT_TRUE(complete_copies());
}

TEST_F(WitnessTest, TwoUnprovenReplicasWaitForTheThird) {
  start_copies(3);
  StubTarget& third = get_replica_target(2);
  stop_replicas(&StubTarget::lose_power);
  first->start();
  second->start();
  EXPECT_EQ(get_lasting_wait(), pb::WAIT_CAUSE_UNPROVEN_REPLICA);
  third.start();
  EXPECT_TRUE(complete_copies());
}

TEST_F(WitnessTest, InterruptedMergeProvesNothing) {
  start_copies();
  stop_replicas(&StubTarget::lose_power);
  first->start();
  second->start();
  simulation.run_for(20s);
  ASSERT_EQ(get_group().phase(), pb::GROUP_PHASE_MERGING);
  second->crash();
  EXPECT_EQ(get_lasting_wait(), pb::WAIT_CAUSE_UNPROVEN_REPLICA);
  first->crash();
  first->start();
  EXPECT_EQ(get_lasting_wait(), pb::WAIT_CAUSE_UNPROVEN_REPLICA);
  second->start();
  EXPECT_TRUE(complete_copies());
}

TEST_F(WitnessTest, SyncingReplicaThatStayedUpCompletesARebootedOne) {
  start_copies();
  first->crash();
  simulation.run_for(1s);
  second->lose_power();
  second->start();
  EXPECT_TRUE(complete_copies());
}

TEST_F(WitnessTest, InstallRecordProvesTheOnlyReplicaOfAnEpoch) {
  start_copies(2, 2);
  first->crash();
  simulation.run_for(1s);
  second->lose_power();
  ++second->drives[0].discarded_record_count;
  second->start();
  simulation.run_for(5s);
  EXPECT_EQ(get_status().unavailable_group_count(), 0);
  EXPECT_EQ(get_group().epoch(), 3);
}

TEST_F(WitnessTest, ReplicasWhoseTailsAreAllUnknownWait) {
  start_copies();
  stop_replicas(&StubTarget::lose_power);
  for (StubTarget* target : {first, second}) {
    ++target->drives[0].discarded_record_count;
    target->start();
  }
  EXPECT_EQ(get_lasting_wait(), pb::WAIT_CAUSE_UNKNOWN_TAIL);
  expect_admin("confirm_drives { accept_torn_blocks: true }");
  EXPECT_TRUE(complete_copies());
}

TEST_F(WitnessTest, MirrorThatWasSilentAtAConfirmationIsKept) {
  start_copies();
  stop_replicas(&StubTarget::lose_power);
  second->start();
  simulation.run_for(1s);
  get_process(*second).pause();
  simulation.run_for(2s);
  first->start();
  simulation.run_for(1s);
  EXPECT_THAT(expect_admin("confirm_drives {}").message(), HasSubstr(first->name));
  simulation.run_for(3s);
  get_process(*second).resume();
  set_copies_completing(true);
  simulation.run_for(90s);
  EXPECT_THAT(describe_replicas(), testing::Not(testing::Contains(HasSubstr(second->name))));
  EXPECT_EQ(second->drives[0].replicas.size(), 1);
  EXPECT_THAT(expect_admin("delete_diverged_replicas {}").message(), HasSubstr("deleted 1"));
}

TEST_F(WitnessTest, ConfirmationAppliesOnlyToDrivesThatWait) {
  start_copies();
  stop_replicas(&StubTarget::lose_power);
  EXPECT_THAT(expect_admin("confirm_drives {}").message(), HasSubstr("no drive waits"));
  for (int count = 0; count < 2; ++count) {
    first->start();
    EXPECT_EQ(get_lasting_wait(), pb::WAIT_CAUSE_UNPROVEN_REPLICA);
    EXPECT_THAT(expect_admin("confirm_drives {}").message(), HasSubstr(first->name));
    expect_serving(*first);
    stop_replicas(&StubTarget::lose_power);
  }
}

TEST_F(WitnessTest, SalvageReliesOnARebootedFormerReplicaOnlyAfterAConfirmation) {
  start_copies();
  first->lose_power();
  simulation.run_for(1s);
  second->crash();
  first->start();
  EXPECT_EQ(get_lasting_wait(), pb::WAIT_CAUSE_UNPROVEN_REPLICA);
  EXPECT_EQ(run_admin("salvage_volume { name: 'v' }").get_code(), ErrorCode::kBusy);
  expect_admin("confirm_drives {}");
  EXPECT_EQ(get_lasting_wait(), pb::WAIT_CAUSE_NO_CURRENT_COPY);
  set_copies_completing(true);
  expect_admin("salvage_volume { name: 'v' }");
}

TEST_F(WitnessTest, TargetsWithoutWitnessesNeedAMirrorOrAConfirmation) {
  start_copies();
  first->keeps_witnesses = false;
  first->drives[0].history.Clear();
  stop_replicas(&StubTarget::crash);
  first->start();
  EXPECT_EQ(get_lasting_wait(), pb::WAIT_CAUSE_UNPROVEN_REPLICA);
  expect_admin("confirm_drives {}");
  expect_serving(*first);
}

TEST_F(WitnessTest, ClusterStopChangesNoEpochAndItsSealsSurviveAReboot) {
  start_copies();
  second->is_holding_updates = true;
  const auto stop = start_task(call_admin("stop_cluster {}"));
  simulation.run_for(3s);
  EXPECT_FALSE(stop->has_value());
  second->release_updates();
  ASSERT_TRUE(wait_for_success(stop));
  EXPECT_THAT((**stop)->message(), HasSubstr("7 of 7 drives"));
  EXPECT_EQ(get_target_state(first->name), "stopped");
  EXPECT_EQ(get_group().epoch(), 1);
  crash_manager(0);
  for (StubTarget& target : targets) {
    target.lose_power();
    if (&target != second) target.start();
  }
  start_manager_process(0);
  simulation.run_for(3s);
  expect_admin("confirm_metadata {}");
  expect_serving(*first);
}

}  // namespace
}  // namespace twinblock::manager
