#include "store/erasure.h"
#include "unit/target/target_fixture.h"

namespace twinblock::test {
namespace {

class DriveErasureTest : public TargetTest {
 protected:
  DriveErasureTest() { write({0, 1}, make_write(3, {1, 1}, 'a')); }

  void request_erasure() {
    pb::TargetUpdate update;
    update.add_erasure_drive_uuids(drive_uuid);
    send_update(0, update);
  }
  void delete_replica() {
    activate_epoch({{1}});
    pb::TargetUpdate update;
    pb::ReplicaDeletion& deletion = *update.add_replica_deletions();
    deletion.set_group_id(to_integer(kGroupId));
    deletion.set_drive_uuid(drive_uuid);
    deletion.set_epoch(record.epoch());
    send_update(0, update);
    ASSERT_TRUE(simulation.run_until([&] { return !targets[0]->results.replica_deletions().empty(); }));
  }
  pb::DriveErasure wait_for_erasure_end() {
    const auto& erasures = targets[0]->heartbeat.erasures();
    const bool has_ended = simulation.run_until([&] {
      return !erasures.empty() && (erasures[0].is_complete() || !erasures[0].error_message().empty());
    });
    return has_ended ? erasures[0] : pb::DriveErasure();
  }
  bool has_written_block() const {
    std::array<std::byte, kBlockSize> page{};
    return std::ranges::any_of(disk->list_written_pages(), [&](uint64_t offset_bytes) {
      disk->read_bytes(offset_bytes, page);
      return std::ranges::count(page, std::byte{'a'}) >= kSectorSize;
    });
  }

  const std::string drive_uuid = targets[0]->registration.drives(0).report().drive_uuid();
  const std::shared_ptr<sim::Disk> disk = targets[0]->disks[0];
};

TEST_F(DriveErasureTest, RequestIsIgnoredWhileTheDriveHasACurrentOrFormerReplica) {
  request_erasure();
  simulation.run_for(1s);
  EXPECT_EQ(read_block(0, 3), "a");
  activate_epoch({{1}});
  request_erasure();
  simulation.run_for(1s);
  EXPECT_EQ(targets[0]->heartbeat.erasures_size(), 0);
  EXPECT_TRUE(has_written_block());
}

TEST_F(DriveErasureTest, StoreWritesNothingAfterTheErasure) {
  delete_replica();
  disk->write_bytes(60 << 20, to_bytes(std::string(kBlockSize, 'a')));
  request_erasure();
  EXPECT_TRUE(wait_for_erasure_end().is_complete());
  const uint64_t change_count = disk->get_change_count();
  pb::TargetUpdate update;
  update.set_metadata_revision(1000);
  update.mutable_vote_request();
  update.add_recorded_deletion_ids(7);
  send_update(0, update);
  simulation.run_for(60s);
  EXPECT_EQ(disk->get_change_count(), change_count);
  EXPECT_FALSE(has_written_block());
}

TEST_F(DriveErasureTest, RestartedTargetContinuesAndDoesNotFormatTheDrive) {
  delete_replica();
  disk->write_bytes(60 << 20, to_bytes(std::string(kBlockSize, 'a')));
  const uint64_t write_count = disk->statistics.write_count;
  request_erasure();
  ASSERT_TRUE(simulation.run_until([&] { return disk->statistics.write_count >= write_count + 2; }));
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    EXPECT_EQ(has_written_block(), restart_count == 0);
    start_target(0);
    targets[0]->heartbeat.Clear();
    EXPECT_TRUE(wait_for_erasure_end().is_complete());
    EXPECT_EQ(targets[0]->heartbeat.erasures(0).drive_uuid(), drive_uuid);
    EXPECT_EQ(targets[0]->heartbeat.drives(0).health(), pb::DRIVE_HEALTH_FAILED);
  }
}

TEST_F(DriveErasureTest, MediumThatHasBeenFormattedSinceIsKept) {
  delete_replica();
  simulation.run_for(60s);
  disk->restore(*targets[1]->disks[0]);
  request_erasure();
  EXPECT_THAT(wait_for_erasure_end().error_message(), testing::HasSubstr("has been formatted as drive"));
  EXPECT_TRUE(has_written_block());
}

}  // namespace
}  // namespace twinblock::test
