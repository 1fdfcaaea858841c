#include "unit/target/target_fixture.h"

namespace twinblock::test {
namespace {

using testing::HasSubstr;

class DriveTest : public TargetTest {
 protected:
  bool wait_for_health(pb::DriveHealth health) {
    const pb::ShardHeartbeat& heartbeat = targets[0]->heartbeat;
    return simulation.run_until([&] { return heartbeat.drives(0).health() == health; }, 5s);
  }
  const pb::DriveReport& get_registered_drive(int index) {
    return targets[0]->registration.drives(index).report();
  }
};

TEST_F(DriveTest, RestartedTargetReportsItsRecordsAndServesNothing) {
  write({0, 1}, make_write(3, {1, 1}, 'a'));
  start_target(0);
  const pb::RegisterShard& registration = targets[0]->registration;
  ASSERT_EQ(registration.drives(0).replicas_size(), 1);
  const pb::ReplicaReport& report = registration.drives(0).replicas(0);
  EXPECT_EQ(report.installed_epoch(), 1);
  EXPECT_FALSE(report.is_serving());
  EXPECT_EQ(report.active_record().SerializeAsString(), record.SerializeAsString());
  ASSERT_EQ(registration.volumes_size(), 2);
  EXPECT_EQ(registration.volumes(0).state_version(), 0);

  pb::TargetUpdate update;
  *update.add_activations() = record;
  update.set_is_volume_inventory_requested(true);
  send_update(0, update);
  simulation.run_for(10ms);
  EXPECT_EQ(get_code(0, make_request(Opcode::kProbe, kWriter)), ErrorCode::kNotReady);
  ASSERT_EQ(targets[0]->results.volume_inventory_size(), 2);
  EXPECT_EQ(targets[0]->results.volume_inventory(0).volume().SerializeAsString(),
            volume.volume().SerializeAsString());
}

TEST_F(DriveTest, OnlyACurrentReplicaReportsAttachments) {
  activate_epoch({{1}});
  pb::TargetUpdate update;
  update.set_is_volume_inventory_requested(true);
  for (const int target_index : {0, 1}) send_update(target_index, update);
  simulation.run_for(10ms);
  EXPECT_EQ(targets[0]->results.volume_inventory(0).attachments_size(), 0);
  EXPECT_EQ(targets[1]->results.volume_inventory(0).SerializeAsString(), volume.SerializeAsString());
}

TEST_F(DriveTest, ReportsHungDriveAndItsRecovery) {
  const uint32_t request_id = start_hanging_write();
  ASSERT_TRUE(wait_for_health(pb::DRIVE_HEALTH_HUNG));
  EXPECT_EQ(get_code(0, make_write(1, {1, 2}, 'b')), ErrorCode::kNotReady);
  targets[0]->disks[0]->faults.is_hung = false;
  EXPECT_TRUE(wait_for_health(pb::DRIVE_HEALTH_OK));
  EXPECT_EQ(simulation.run_task(get_client(0, kWriter).receive(request_id)).header.code, ErrorCode::kOk);
}

TEST_F(DriveTest, PausedProcessIsNotAHungDrive) {
  start_hanging_write();
  targets[0]->process->pause();
  simulation.run_for(30s);
  targets[0]->process->resume();
  simulation.run_for(500ms);
  EXPECT_EQ(targets[0]->heartbeat.drives(0).health(), pb::DRIVE_HEALTH_OK);
}

TEST_F(DriveTest, AcknowledgesNothingAfterFailedSync) {
  targets[0]->disks[0]->faults.failing_sync_count = 1;
  EXPECT_EQ(get_code(0, make_write(0, {1, 1}, 'a')), ErrorCode::kNotReady);
  EXPECT_TRUE(wait_for_health(pb::DRIVE_HEALTH_FAILED));
  EXPECT_EQ(get_code(0, make_write(1, {1, 2}, 'b')), ErrorCode::kNotReady);
  EXPECT_EQ(get_code(0, make_request(Opcode::kProbe, kWriter)), ErrorCode::kNotReady);
}

TEST_F(DriveTest, FailureDuringAJoinIsNotReportedAsADamagedMap) {
  ASSERT_EQ(get_code(0, make_write(0, {1, 1}, 'a')), ErrorCode::kOk);
  plan_epoch({{1}, {0, 2}});
  send_install(0);
  ASSERT_TRUE(simulation.run_until([&] { return is_install_confirmed(0); }));
  targets[0]->disks[0]->faults.failing_sync_count = 1;
  pb::TargetUpdate update;
  *update.add_activations() = record;
  send_update(0, update);
  ASSERT_TRUE(wait_for_health(pb::DRIVE_HEALTH_FAILED));
  simulation.run_for(1s);
  EXPECT_EQ(targets[0]->heartbeat.epoch_requests_size(), 0);
}

TEST(EmptyDriveTest, VoteStoresTheRevisionTheRevocationsAndTheTargetList) {
  ScriptedCluster cluster(1);
  pb::TargetUpdate update;
  update.set_metadata_term_id(99);
  update.mutable_vote_request()->mutable_target_list()->add_targets()->set_name("other");
  // The second list fills the first record of revocations, and continues in another.
  for (const int serial_count : {1000, 1500}) {
    update.set_metadata_revision(serial_count);
    for (int serial = update.revocations().certificate_serials_size(); serial < serial_count; ++serial)
      update.mutable_revocations()->add_certificate_serials(10'000 + serial);
    cluster.send_update(0, update);
    ASSERT_TRUE(cluster.simulation.run_until(
        [&] { return cluster.targets[0]->results.stored_revision() == update.metadata_revision(); }));
  }
  cluster.start_target(0);
  pb::TargetUpdate inventory_request;
  inventory_request.set_is_volume_inventory_requested(true);
  cluster.send_update(0, inventory_request);
  const ScriptedTarget& target = *cluster.targets[0];
  ASSERT_TRUE(cluster.simulation.run_until([&] { return target.results.has_volume_inventory(); }));
  EXPECT_EQ(target.registration.highest_metadata_revision(), 1500);
  EXPECT_EQ(target.registration.metadata_term_id(), 99);
  EXPECT_EQ(target.results.target_list().targets(0).name(), "other");
  EXPECT_EQ(target.results.revocations().DebugString(), update.revocations().DebugString());
}

TEST(EmptyDriveTest, StoresFirstRevisionAndDrivesOfAnInactiveEpoch) {
  ScriptedCluster cluster(2);
  pb::TargetUpdate update;
  update.set_metadata_revision(5);
  cluster.send_update(1, update);
  cluster.plan_epoch({{0}, {1}});
  cluster.send_install(0);
  cluster.simulation.run_for(10ms);
  for (const int target_index : {0, 1}) cluster.start_target(target_index);
  EXPECT_EQ(cluster.targets[1]->registration.highest_metadata_revision(), 5);
  EXPECT_EQ(cluster.targets[0]->registration.drives(0).replicas(0).installed_drive_uuids_size(), 2);
}

TEST(FullFileSystemTest, InstallCompletesOnceThereIsSpace) {
  ScriptedCluster cluster(1);
  sim::DiskFaults& faults = cluster.targets[0]->disks[0]->faults;
  faults.is_full = true;
  cluster.plan_epoch({{0}});
  cluster.send_install(0);
  cluster.simulation.run_for(5s);
  faults.is_full = false;
  EXPECT_TRUE(cluster.simulation.run_until([&] { return cluster.is_install_confirmed(0); }, 1s));
}

TEST(FullFileSystemTest, DriveWithoutSpaceDoesNotDelayTheRegistration) {
  ScriptedCluster cluster(1);
  ScriptedTarget& target = *cluster.targets[0];
  target.disks.push_back(cluster.simulation.create_disk("full", 64 << 20));
  cluster.start_target(0);
  // A sparse copy of the drive file lacks the space that the store had reserved.
  const auto original = std::exchange(target.disks[1], cluster.simulation.create_disk("full", 64 << 20));
  for (const uint64_t offset_bytes : original->list_written_pages()) {
    std::array<std::byte, kBlockSize> page{};
    original->read_bytes(offset_bytes, page);
    target.disks[1]->write_bytes(offset_bytes, page);
  }
  const std::unique_ptr<Drive> drive = target.disks[1]->open(*target.process);
  const uint64_t allocated_bytes = original->list_written_pages().back() + 4 * kBlockSize;
  ASSERT_TRUE(cluster.simulation.run_task(drive->allocate(0, allocated_bytes)).is_ok());
  target.disks[1]->faults.is_full = true;
  const Duration start_time = cluster.simulation.get_elapsed_time();
  cluster.start_target(0);
  EXPECT_LT(cluster.simulation.get_elapsed_time() - start_time, 1s);
  const auto get_report = [&](int index) { return target.registration.drives(index).report(); };
  EXPECT_EQ(get_report(0).health(), pb::DRIVE_HEALTH_OK);
  EXPECT_THAT(get_report(1).error_message(), HasSubstr("is full"));
  target.disks[1]->faults.is_full = false;
  EXPECT_TRUE(
      cluster.simulation.run_until([&] { return get_report(1).health() == pb::DRIVE_HEALTH_OK; }, 2s));
}

TEST_F(DriveTest, IdentifiesClonedBlankMissingAndForeignDrives) {
  ScriptedTarget& target = *targets[0];
  target.disks.insert(target.disks.begin(), target.disks[0]->clone());
  write({0}, make_write(0, {1, 1}, 'a'));
  target.disks.push_back(simulation.create_disk("blank", 64 << 20));
  target.options.format_blank_drives = false;
  target.options.missing_drives = {{"/dev/absent", "no such file"}};
  start_target(0);
  EXPECT_THAT(get_registered_drive(0).error_message(), HasSubstr("clone"));
  EXPECT_EQ(get_registered_drive(0).drive_uuid(), "");
  EXPECT_EQ(get_registered_drive(1).health(), pb::DRIVE_HEALTH_OK);
  EXPECT_THAT(get_registered_drive(2).error_message(), HasSubstr("blank"));
  EXPECT_EQ(get_registered_drive(3).path(), "/dev/absent");

  target.options.cluster_id = "another cluster";
  const uint64_t write_count = target.disks[1]->statistics.write_count;
  start_target(0);
  EXPECT_EQ(get_registered_drive(1).health(), pb::DRIVE_HEALTH_FOREIGN);
  EXPECT_EQ(target.disks[1]->statistics.write_count, write_count);
}

TEST_F(DriveTest, HistoryRecordsTheFirstStartOnAnotherMedium) {
  const auto get_history = [&] { return targets[0]->registration.drives(0).history(); };
  start_target(0);
  EXPECT_EQ(get_history().medium().change_commit_sequence(), 0);
  targets[0]->disks[0] = targets[0]->disks[0]->clone();
  start_target(0);
  const uint64_t opened_sequence = get_history().starts().rbegin()->opened_commit_sequence();
  start_target(0);
  EXPECT_EQ(get_history().medium().change_commit_sequence(), opened_sequence);
  EXPECT_EQ(get_history().host().change_commit_sequence(), 0);
}

TEST_F(DriveTest, RegistersWithoutAHungDriveAndAgainWhenItOpens) {
  targets[0]->disks[0]->faults.is_hung = true;
  start_target(0);
  EXPECT_EQ(get_registered_drive(0).health(), pb::DRIVE_HEALTH_FAILED);
  targets[0]->disks[0]->faults.is_hung = false;
  simulation.run_for(1s);
  EXPECT_EQ(get_registered_drive(0).health(), pb::DRIVE_HEALTH_OK);
  activate_epoch({{1}, {0, 2}});
  EXPECT_EQ(get_code(0, make_write(0, {1, 1}, 'a')), ErrorCode::kOk);
}

TEST_F(DriveTest, DeletedVolumeFreesSpaceAndRejectsItsAttachments) {
  write({0, 1}, make_write(0, {1, 1}, 'a', 64));
  simulation.run_for(300ms);
  const uint64_t used_bytes = targets[0]->heartbeat.drives(0).used_bytes();
  pb::TargetUpdate update;
  update.add_deleted_volume_ids(to_integer(kVolumeId));
  send_update(0, update);
  simulation.run_for(1s);
  EXPECT_THAT(targets[0]->results.deleted_volume_ids(), testing::ElementsAre(to_integer(kVolumeId)));
  EXPECT_LE(targets[0]->heartbeat.drives(0).used_bytes() + 64 * kBlockSize, used_bytes);
  EXPECT_EQ(get_code(0, make_write(0, {1, 2}, 'b')), ErrorCode::kFenced);
  start_target(0);
  EXPECT_EQ(targets[0]->registration.volumes_size(), 1);
}

TEST_F(DriveTest, ReportsDeletedVolumeAndServesItIfTheManagerRestoresIt) {
  pb::TargetUpdate update;
  update.add_deleted_volume_ids(to_integer(kVolumeId));
  update.set_is_volume_inventory_requested(true);
  targets[0]->disks[0]->faults.latency = 10ms;
  send_update(0, update);
  ASSERT_TRUE(simulation.run_until([&] { return targets[0]->results.has_volume_inventory(); }));
  EXPECT_EQ(targets[0]->results.deleted_volume_ids_size(), 1);
  simulation.run_for(1s);
  publish_volume();
  EXPECT_EQ(read_block(0, 0), "unwritten");
}

TEST_F(DriveTest, StoresMetadataRevisionBeforeConfirmingAnAttachment) {
  pb::TargetUpdate update;
  update.set_metadata_revision(77);
  send_update(0, update);
  volume.add_attachments()->set_attachment_id(9);
  targets[0]->disks[0]->faults.latency = 20ms;
  publish_volume();
  ASSERT_TRUE(simulation.run_until([&] { return is_volume_confirmed(0); }));
  start_target(0);
  EXPECT_EQ(targets[0]->registration.highest_metadata_revision(), 77);
}

TEST_F(DriveTest, DeletesReplicaUnlessItHasANewerEpoch) {
  write({0, 1}, make_write(0, {1, 1}, 'a'));
  pb::TargetUpdate update;
  pb::ReplicaDeletion& deletion = *update.add_replica_deletions();
  deletion.set_group_id(record.group_id());
  deletion.set_drive_uuid(record.replicas(0).drive_uuid());
  deletion.set_epoch(1);
  activate_epoch({{1}, {0}});
  send_update(0, update);
  simulation.run_for(10ms);
  EXPECT_EQ(read_block(0, 0), "a");

  activate_epoch({{1}});
  deletion.set_epoch(3);
  send_update(0, update);
  activate_epoch({{1}, {0, 4}});
  EXPECT_EQ(read_block(0, 0), "unwritten");

  deletion.set_epoch(4);
  send_update(0, update);
  simulation.run_for(100ms);
  start_target(0);
  EXPECT_EQ(targets[0]->registration.drives(0).replicas_size(), 0);
  EXPECT_EQ(targets[0]->registration.volumes_size(), 0);
}

TEST_F(DriveTest, BusyConnectionDoesNotStarveAnother) {
  // The drive keeps the data of all writes, because none is settled.
  crash_target(0);
  targets[0]->disks[0] = simulation.create_disk("large-drive", 128 << 20);
  start_target(0);
  activate_epoch({{0}, {1}});
  targets[0]->disks[0]->faults.latency = 2ms;
  RawClient& busy_client = get_client(0, kWriter);
  RawRequest other_write = make_request(Opcode::kWrite, kOtherVolumeWriter);
  other_write.add_run(0, 1, {1, 1}, 'o');
  constexpr uint32_t kWriteCount = 256;
  for (uint32_t index = 0; index < kWriteCount; ++index) {
    busy_client.send(make_write(index % 16 * 64, {1, index + 1}, 'a', 64));
  }
  ASSERT_TRUE(simulation.run_until([&] { return busy_client.get_reply_count() >= 32; }));
  const size_t reply_count = busy_client.get_reply_count();
  EXPECT_EQ(get_code(0, other_write), ErrorCode::kOk);
  EXPECT_LE(busy_client.get_reply_count() - reply_count, 24);
  EXPECT_TRUE(simulation.run_until([&] { return busy_client.get_reply_count() == kWriteCount; }));
}

class UnsettledVersionsTest : public DriveTest, public testing::WithParamInterface<bool> {};

TEST_P(UnsettledVersionsTest, OverwritesOfAStoppedWriterFailNoWriteOfAnotherVolume) {
  activate_epoch({{0}, {1}});
  RawClient& writer = get_client(0, kWriter);
  uint32_t write_count = 0;
  // Until a write waits because the replaced versions fill the drive.
  for (; writer.get_reply_count() == write_count && write_count < 1000; ++write_count) {
    const RawRequest request = make_write(write_count % 16 * 64, {1, write_count + 1}, 'a', 64);
    writer.send(request);
    get_client(1, kWriter).send(request);
    simulation.run_until([&] { return writer.get_reply_count() > write_count; }, 20ms);
  }
  ASSERT_GT(write_count, 200);
  ASSERT_LT(writer.get_reply_count(), write_count);
  RawRequest other_write = make_request(Opcode::kWrite, kOtherVolumeWriter, 0, 64);
  other_write.add_run(0, 64, {1, 1}, 'o');
  RawRequest reservation = make_request(Opcode::kReserveSpace, kOtherVolumeWriter, 0, 64);
  reservation.add_run(0, 64, {1, 1}, 0);
  if (GetParam()) {
    EXPECT_EQ(get_code(0, reservation), ErrorCode::kOk);
  }
  EXPECT_EQ(get_code(0, other_write), ErrorCode::kOk);
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutReservation, UnsettledVersionsTest, testing::Bool());

TEST_F(DriveTest, StopsReadingFromAPeerThatReadsNoReplies) {
  write({0, 1}, make_write(0, {1, 1}, 'a', 64));
  RawClient& client = get_client(0, kWriter);
  client.get_stream().set_receiving(false);
  constexpr size_t kReadCount = 200;
  for (size_t index = 0; index < kReadCount; ++index)
    client.send(make_request(Opcode::kRead, kWriter, 0, 64));
  simulation.run_for(1s);
  EXPECT_LE(targets[0]->heartbeat.read_count(), 32);
  client.get_stream().set_receiving(true);
  EXPECT_TRUE(simulation.run_until([&] { return client.get_reply_count() == kReadCount; }));
}

}  // namespace
}  // namespace twinblock::test
