// E6: the proofs with which a restarted replica may serve, and the waits without one.
#include "io/commit_counters.h"
#include "unit/manager/manager_fixture.h"

namespace twinblock::manager {
namespace {

using testing::Contains;
using testing::HasSubstr;

class WitnessTest : public MirrorFixture {
 protected:
  // Seven targets keep their majority without the replicas.
  void start_copies(int copy_count = 2, int target_count = 7) {
    start_with_one_group(target_count, 1, copy_count);
    set_copies_completing(false);
    first = &get_replica_target(0);
    second = &get_replica_target(1);
  }
  // The manager sees no replica outlive another, and no commit of the next `write_count` writes.
  void stop_replicas(void (StubTarget::*stop)(), uint64_t write_count = 0) {
    const pb::GroupRecord group = get_group();
    crash_manager(0);
    for (const pb::Replica& replica : group.replicas()) {
      StubTarget& target = get_target(replica.target_name());
      target.drives[0].commit_sequence += write_count;
      (target.*stop)();
    }
    start_manager_process(0);
  }
  // Lets every timeout expire first.
  pb::WaitCause get_lasting_wait() {
    simulation.run_for(90s);
    const pb::ClusterStatus status = get_status();
    const auto problem = std::ranges::find_if(status.problems(), &pb::Problem::wait_cause);
    return problem == status.problems().end() ? pb::WAIT_CAUSE_NONE : problem->wait_cause();
  }
  void expect_serving(const StubTarget& target) {
    EXPECT_EQ(get_lasting_wait(), pb::WAIT_CAUSE_NONE);
    EXPECT_EQ(get_group().phase(), pb::GROUP_PHASE_SERVING);
    EXPECT_THAT(describe_replicas(), Contains(target.name));
  }
  static void restart_without_registering(StubTarget& target, int restart_count) {
    for (int count = 0; count < restart_count; ++count) {
      target.start();
      target.crash();
    }
  }
  // It has the name, credential and drives of `original`, on another host.
  StubTarget& clone_target(const StubTarget& original) {
    sim::Process& process = simulation.add_process(original.name, Role::kTarget);
    StubTarget& clone = targets.emplace_back(process, process.get_network(), original.name, addresses);
    clone.address = "clone-of-" + original.address;
    clone.drives = original.drives;
    clone.metadata_revision = original.metadata_revision;
    clone.metadata_term_id = original.metadata_term_id;
    return clone;
  }
  // Precondition: target 1 has a clone of the drive of target 0.
  void expect_late_original_to_register() {
    get_process(targets[0]).pause();
    simulation.run_for(5s);
    get_process(targets[0]).resume();
    simulation.run_for(5s);
    EXPECT_EQ(get_status().targets(0).drives(0).state(), "up");
    EXPECT_THAT(get_status().targets(1).DebugString(), HasSubstr("duplicate"));
  }
  // The next start of `drive` finds another medium or host.
  static void change_hardware(StubDrive& drive, pb::HardwareId* (pb::IncarnationHistory::*get_id)()) {
    (drive.history.*get_id)()->set_change_commit_sequence(drive.commit_sequence);
  }
  void start_clones_at_original_addresses(std::initializer_list<StubTarget*> originals) {
    for (StubTarget* original : originals) get_process(*original).pause();
    simulation.run_for(20s);
    for (const StubTarget* original : originals) {
      StubTarget& clone = clone_target(*original);
      clone.address = original->address;
      change_hardware(clone.drives[0], &pb::IncarnationHistory::mutable_medium);
      clone.start();
    }
  }
  StubTarget& add_target_with(const StubDrive& drive) {
    StubTarget& target = add_target();
    target.drives.push_back(drive);
    return target;
  }
};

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

TEST_F(WitnessTest, ClonesOfAllSilentMirrorsWaitUntilTheOriginalsDisplaceThem) {
  start_copies();
  const uint32_t epoch = get_group().epoch();
  for (StubTarget* original : {first, second}) get_process(*original).pause();
  simulation.run_for(20s);
  for (const StubTarget* original : {first, second}) clone_target(*original).start();
  EXPECT_EQ(get_lasting_wait(), pb::WAIT_CAUSE_UNPROVEN_REPLICA);
  EXPECT_EQ(get_group().epoch(), epoch);
  for (StubTarget* original : {first, second}) get_process(*original).resume();
  EXPECT_TRUE(complete_copies());
  const uint32_t healthy_epoch = get_group().epoch();
  simulation.run_for(60s);
  EXPECT_EQ(get_group().epoch(), healthy_epoch);
}

TEST_F(WitnessTest, OnlyReplicaAtANewAddressWithoutAWitnessNeedsAConfirmation) {
  start_copies(2, 2);
  second->crash();
  simulation.run_for(5s);
  EXPECT_THAT(describe_replicas(), testing::ElementsAre(first->name));
  const uint32_t epoch = get_group().epoch();
  get_process(*first).pause();
  simulation.run_for(20s);
  clone_target(*first).start();
  second->start();
  EXPECT_EQ(get_lasting_wait(), pb::WAIT_CAUSE_UNPROVEN_REPLICA);
  EXPECT_EQ(get_group().epoch(), epoch);
  expect_admin("confirm_drives {}");
  EXPECT_TRUE(complete_copies());
}

TEST_F(WitnessTest, ClonesAtTheAddressesOfAllSilentMirrorsWaitForTheOriginals) {
  start_copies();
  const uint32_t epoch = get_group().epoch();
  start_clones_at_original_addresses({first, second});
  EXPECT_EQ(get_lasting_wait(), pb::WAIT_CAUSE_UNPROVEN_REPLICA);
  EXPECT_EQ(get_group().epoch(), epoch);
  for (const size_t offset : {1, 2}) targets[targets.size() - offset].crash();
  for (StubTarget* original : {first, second}) get_process(*original).resume();
  EXPECT_TRUE(complete_copies());
  expect_serving(*first);
}

TEST_F(WitnessTest, CloneAtTheAddressOfTheOnlyReplicaNeedsAConfirmation) {
  start_copies(2, 2);
  second->crash();
  simulation.run_for(5s);
  start_clones_at_original_addresses({first});
  second->start();
  EXPECT_EQ(get_lasting_wait(), pb::WAIT_CAUSE_UNPROVEN_REPLICA);
  expect_admin("confirm_drives {}");
  EXPECT_TRUE(complete_copies());
}

TEST_F(WitnessTest, CloneOnTheSameHostMergesWithAnUnknownTail) {
  start_copies();
  stop_replicas(&StubTarget::lose_power);
  change_hardware(first->drives[0], &pb::IncarnationHistory::mutable_medium);
  first->start();
  second->start();
  simulation.run_for(20s);
  ASSERT_EQ(get_group().phase(), pb::GROUP_PHASE_MERGING);
  EXPECT_TRUE(get_group().replicas(0).has_unknown_tail());
  EXPECT_FALSE(get_group().replicas(1).has_unknown_tail());
  EXPECT_TRUE(complete_copies());
}

TEST_F(WitnessTest, CloneOnAnotherHostIsNoMergeSourceUntilItsOriginalReturns) {
  start_copies();
  stop_replicas(&StubTarget::lose_power);
  const StubDrive original = first->drives[0];
  change_hardware(first->drives[0], &pb::IncarnationHistory::mutable_host);
  first->start();
  second->start();
  EXPECT_EQ(get_lasting_wait(), pb::WAIT_CAUSE_UNPROVEN_REPLICA);
  first->lose_power();
  first->drives[0] = original;
  first->start();
  EXPECT_TRUE(complete_copies());
}

TEST_F(WitnessTest, SealedDrivesServeAfterACopyToNewHardware) {
  start_copies();
  expect_admin("stop_cluster {}");
  for (StubTarget& target : targets) {
    target.lose_power();
    change_hardware(target.drives[0], &pb::IncarnationHistory::mutable_medium);
    change_hardware(target.drives[0], &pb::IncarnationHistory::mutable_host);
    target.start();
  }
  EXPECT_TRUE(complete_copies());
  expect_serving(*first);
}

TEST_F(WitnessTest, RebootedMirrorsThatExchangedTheirAddressesMerge) {
  start_copies();
  stop_replicas(&StubTarget::lose_power);
  std::swap(first->address, second->address);
  first->start();
  second->start();
  EXPECT_TRUE(complete_copies());
}

TEST_F(WitnessTest, MovedMirrorsMergeWhenAnotherTargetRegistersAtAPreviousAddress) {
  start_copies();
  StubTarget& other = *std::ranges::find_if(
      targets, [this](const StubTarget& target) { return &target != first && &target != second; });
  stop_replicas(&StubTarget::lose_power);
  other.crash();
  other.drives.clear();  // The return of a drive would wake the group.
  other.address = std::exchange(first->address, "moved-" + first->address);
  second->address = "moved-" + second->address;
  first->start();
  second->start();
  ASSERT_EQ(get_lasting_wait(), pb::WAIT_CAUSE_UNPROVEN_REPLICA);
  other.start();
  simulation.run_for(5s);
  EXPECT_EQ(get_group().phase(), pb::GROUP_PHASE_MERGING);
}

TEST_F(WitnessTest, CloneOfAnEmptyDriveDoesNotRegisterFirstAfterAMetadataRecovery) {
  start_cluster(4);
  StubTarget& original = targets[0];
  crash_manager(0);
  metadata.content.clear();
  targets[1].crash();
  targets[1].drives.push_back(original.drives[0]);
  targets[1].start();
  start_manager_process(0);
  simulation.run_for(10s);
  expect_admin("recover_metadata {}");
  expect_late_original_to_register();
}

TEST_F(WitnessTest, CloneThatAppearsAfterAMetadataRecoveryDoesNotRegisterFirst) {
  start_cluster(4);
  StubTarget& original = targets[0];
  crash_manager(0);
  metadata.content.clear();
  start_manager_process(0);
  simulation.run_for(10s);
  expect_admin("recover_metadata {}");
  targets[1].crash();
  targets[1].drives.push_back(original.drives[0]);
  targets[1].start();
  expect_late_original_to_register();
}

TEST_F(WitnessTest, OriginalReplacesACloneThatAnUnverifiedLeaderAcceptedAndLost) {
  start_copies();
  crash_manager(0);
  for (StubTarget& target : targets) target.crash();
  second->drives.push_back(first->drives[0]);
  first->drives[0].health = pb::DRIVE_HEALTH_FAILED;
  start_manager_process(0);
  for (StubTarget* target : {first, second}) target->start();
  ASSERT_EQ(get_lasting_wait(), pb::WAIT_CAUSE_NO_TARGET_MAJORITY);
  for (StubTarget* target : {first, second}) target->crash();
  first->drives[0].health = pb::DRIVE_HEALTH_OK;
  first->start();
  simulation.run_for(10s);
  for (StubTarget& target : targets) {
    if (&target != first && &target != second) target.start();
  }
  expect_serving(*first);
}

TEST_F(WitnessTest, ReportsAboutThePreviousAddressInAWaitingGroupExcludeNoTarget) {
  start(5);
  add_node("node-1");
  add_node("node-2");
  crash_manager(0);
  for (StubTarget* target : {first, second}) target->lose_power();
  first->address = "new-" + first->address;
  first->start();
  start_manager_process(0);
  simulation.run_for(30s);
  ASSERT_EQ(get_group().epoch(), 1);
  for (const StubNode& node : nodes) node.report_unreachable({first->name});
  simulation.run_for(1s);
  EXPECT_EQ(get_target_state(first->name), "up");
}

TEST_F(WitnessTest, OperatorCanContinueWithOnlyAMovedDrive) {
  start_copies(2, 2);
  stop_replicas(&StubTarget::lose_power);
  StubTarget& new_target = add_target_with(first->drives[0]);
  new_target.drives.erase(new_target.drives.begin());
  new_target.start();
  EXPECT_EQ(get_lasting_wait(), pb::WAIT_CAUSE_NO_TARGET_MAJORITY);
  expect_admin("confirm_metadata {}");
  EXPECT_EQ(get_lasting_wait(), pb::WAIT_CAUSE_MOVED_DRIVE);
  expect_admin("confirm_drives {}");
  expect_serving(new_target);
}

TEST_F(WitnessTest, StatusGivesTheUuidOfAMovedDriveAtThePathOfAnother) {
  start_copies();
  stop_replicas(&StubTarget::lose_power);
  second->drives[0] = first->drives[0];
  second->start();
  simulation.run_for(90s);
  const pb::ClusterStatus status = get_status();
  const auto& drives = std::ranges::find(status.targets(), second->name, &pb::TargetStatus::id)->drives();
  const auto moved_drive = std::ranges::find(drives, "moved", &pb::DriveStatus::state);
  ASSERT_NE(moved_drive, drives.end());
  EXPECT_EQ(moved_drive->uuid(), first->drives[0].uuid);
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

TEST_F(WitnessTest, CloneDoesNotDisplaceAnOriginalThatTheManagerCannotReach) {
  start_copies();
  StubTarget& other_host = add_target_with(first->drives[0]);
  crash_manager(0);
  get_process(*first).pause();
  get_process(*second).pause();
  other_host.start();
  start_manager_process(0);
  EXPECT_EQ(get_lasting_wait(), pb::WAIT_CAUSE_MOVED_DRIVE);
  get_process(*first).resume();
  expect_serving(*first);
  EXPECT_THAT(get_status().DebugString(), HasSubstr("duplicate"));
}

TEST_F(WitnessTest, RevisionThatARejectedCloneCarriesToAnotherTargetDoesNotProveTheMetadataStale) {
  start_copies();
  StubTarget& clone_host = add_target_with(first->drives[0]);
  clone_host.start();
  first->crash();
  simulation.run_for(5s);
  ASSERT_GT(clone_host.metadata_revision, first->metadata_revision);
  StubTarget& next_host = add_target_with(clone_host.drives[1]);
  next_host.metadata_revision = clone_host.metadata_revision;
  next_host.metadata_term_id = clone_host.metadata_term_id;
  next_host.start();
  simulation.run_for(5s);
  EXPECT_TRUE(managers[0].manager->is_leader());
}

TEST_F(WitnessTest, ConfirmationAdmitsADriveFromADeadTarget) {
  start_copies();
  stop_replicas(&StubTarget::lose_power);
  StubTarget& other_host = add_target_with(first->drives[0]);
  other_host.start();
  EXPECT_EQ(get_lasting_wait(), pb::WAIT_CAUSE_MOVED_DRIVE);
  expect_admin("confirm_drives {}");
  expect_serving(other_host);
}

}  // namespace
}  // namespace twinblock::manager
