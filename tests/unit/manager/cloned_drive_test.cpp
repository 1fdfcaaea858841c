// Cloned and moved drives neither displace their originals nor serve in their place.
#include "unit/manager/witness_fixture.h"

namespace twinblock::manager {
namespace {

using testing::HasSubstr;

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

// A boundary: such clones equal their rebooted originals. If those still answer reads, both sets serve.
TEST_F(WitnessTest, ClonesWithTheAddressesAndHardwareIdsOfAllSilentMirrorsGetAnEpoch) {
  start_copies();
  const uint32_t epoch = get_group().epoch();
  for (StubTarget* original : {first, second}) get_process(*original).pause();
  simulation.run_for(20s);
  for (const StubTarget* original : {first, second}) {
    StubTarget& clone = clone_target(*original);
    clone.address = original->address;
    clone.start();
  }
  simulation.run_for(90s);
  EXPECT_GT(get_group().epoch(), epoch);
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

TEST_F(WitnessTest, OriginalReplacesALostCloneIfItsRegistrationVerifiesTheMetadata) {
  start_copies(2, 2);
  for (StubTarget& target : targets) target.seal();
  simulation.run_for(1s);
  crash_manager(0);
  for (StubTarget& target : targets) target.crash();
  const auto own_drives = std::exchange(second->drives, first->drives);
  second->start();
  start_manager_process(0);
  ASSERT_EQ(get_lasting_wait(), pb::WAIT_CAUSE_NO_TARGET_MAJORITY);
  second->crash();
  second->drives = own_drives;
  second->start();
  simulation.run_for(10s);
  first->start();
  EXPECT_TRUE(complete_copies()) << get_status().ShortDebugString();
}

TEST_F(WitnessTest, EmptyOriginalIsNotRolledBackByACloneThatAnUnverifiedLeaderAcceptedAndLost) {
  start_copies(2, 2);
  first->crash();
  first->drives.push_back({.uuid = "empty-drive", .capacity_bytes = drive_bytes});
  first->start();
  ASSERT_TRUE(complete_copies());
  first->seal();
  simulation.run_for(1s);
  crash_manager(0);
  for (StubTarget& target : targets) target.lose_power();
  second->drives.push_back(first->drives[1]);
  second->drives.back().commit_sequence += 2;
  second->start();
  start_manager_process(0);
  ASSERT_EQ(get_lasting_wait(), pb::WAIT_CAUSE_NO_TARGET_MAJORITY);
  second->crash();
  second->drives.pop_back();
  for (StubTarget& target : targets) target.start();
  EXPECT_TRUE(wait_for_health("ok", 120s)) << get_status().ShortDebugString();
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

// The nodes report the previous address for the last time before the epoch with the new one.
TEST_F(WitnessTest, ReportsAboutThePreviousAddressExcludeNoTargetAfterTheWait) {
  start(5);
  add_node("node-1");
  add_node("node-2");
  crash_manager(0);
  for (StubTarget* target : {first, second}) target->lose_power();
  first->address = "new-" + first->address;
  first->start();
  start_manager_process(0);
  simulation.run_for(30s);
  for (const StubNode& node : nodes) node.report_unreachable({first->name});
  simulation.run_for(200ms);
  ASSERT_EQ(get_group().epoch(), 1);
  ASSERT_EQ(get_target_state(first->name), "up");

  second->start();
  simulation.run_for(2s);
  ASSERT_GT(get_group().epoch(), 1);
  EXPECT_EQ(get_target_state(first->name), "up");
  simulation.run_for(20s);
  EXPECT_EQ(get_target_state(first->name), "up");

  // These concern the new address.
  for (const StubNode& node : nodes) node.report_unreachable({first->name});
  simulation.run_for(200ms);
  EXPECT_EQ(get_target_state(first->name), "quarantined");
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
