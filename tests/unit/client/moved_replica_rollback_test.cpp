// C5 and E6 after a move: a commit sequence belongs to one drive, and an epoch to one history.
#include "unit/client/client_fixture.h"

namespace twinblock {
namespace {

// Each target has two drives on one shard, and the replicas begin on the first ones.
class MovedReplicaTest : public ClientTest {
 protected:
  void SetUp() override {
    ClientTest::SetUp();
    pb::UpdateVolume update;
    update.set_fence_timeout_seconds(600);
    update_volume(update);
    for (Target& target : targets_) {
      second_disks_.push_back(simulation_.create_disk(target.process.get_name() + "-second", 256 << 20));
    }
    restart_targets();
    wait_until_healthy();
    client_ = &attach(kShared);
    // The first drives get the higher commit sequences.
    for (int count = 0; count < 500; ++count)
      ASSERT_EQ(write_bytes(*client_, 0, make_bytes(1)), ErrorCode::kOk);
    simulation_.run_for(5s);
  }

  // `change_disks` runs while the targets are down.
  void restart_targets(const std::function<void()>& change_disks = [] {}) {
    for (Target& target : targets_) target.shard.reset();
    change_disks();
    for (size_t index = 0; index < targets_.size(); ++index)
      start_target(targets_[index], second_disks_[index]);
  }

  void take_backup() {
    metadata_backup_ = metadata_.content;
    for (const Target& target : targets_) images_.emplace_back(target.disk, target.disk->clone());
    for (const auto& disk : second_disks_) images_.emplace_back(disk, disk->clone());
  }

  void restore_backup() {
    manager_.reset();
    metadata_.content = metadata_backup_;
    restart_targets([this] {
      for (const auto& [disk, image] : images_) disk->restore(*image);
    });
    restart_manager();
    wait_until_healthy();
  }

  void drain_drive(const pb::Replica& replica) {
    pb::AdminRequest request;
    request.mutable_change_target()->set_target_name(replica.target_name());
    request.mutable_change_target()->set_drive(replica.drive_uuid());
    request.mutable_change_target()->set_action(pb::TARGET_ACTION_DRAIN);
    run_admin(request);
    simulation_.run_for(10s);
  }

  // Returns once each of the first `replica_count` replicas is on the other drive of its target.
  void move_within_targets(int replica_count) {
    const pb::GroupRecord original = show_volume().groups(0);
    for (int index = 0; index < replica_count; ++index) {
      const pb::Replica& source = original.replicas(index);
      drain_drive(source);
      for (const pb::GroupRecord group = show_volume().groups(0);
           const pb::Replica& replica : group.replicas()) {
        if (std::ranges::count(original.replicas(), replica.target_name(), &pb::Replica::target_name) == 0)
          drain_drive(replica);
      }
    }
  }

  void write_two_blocks() {
    for (const uint64_t offset_bytes : {uint64_t{0}, uint64_t{kBlockSize}})
      ASSERT_EQ(write_bytes(*client_, offset_bytes, make_bytes(2)), ErrorCode::kOk);
  }

  // The other node replaces the only block that the client can check.
  void overwrite_newest_block() {
    ASSERT_EQ(write_bytes(attach(kShared), kBlockSize, make_bytes(3)), ErrorCode::kOk);
  }

  void disconnect_client() {
    client_->process.pause();
    fabric_.reset_connections(client_->process, manager_process_);
  }

  ErrorCode read_after_reconnect() {
    client_->process.resume();
    simulation_.run_for(5s);
    read_bytes(*client_, 0);
    return statuses_.back()->get_code();
  }

  Client* client_ = nullptr;

 private:
  std::vector<std::shared_ptr<sim::Disk>> second_disks_;
  std::vector<std::pair<std::shared_ptr<sim::Disk>, std::shared_ptr<sim::Disk>>> images_;
  decltype(sim::MetadataService::content) metadata_backup_;
};

// The parameter is the number of replicas that move.
class RestoreAfterMoveTest : public MovedReplicaTest, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(ReplicaCounts, RestoreAfterMoveTest, testing::Values(1, 2));

TEST_P(RestoreAfterMoveTest, AttachmentRefusesTheLossOfAWriteAfterTheMove) {
  take_backup();
  move_within_targets(GetParam());
  write_two_blocks();
  disconnect_client();
  restore_backup();
  overwrite_newest_block();
  EXPECT_EQ(read_after_reconnect(), ErrorCode::kDataLoss);
}

TEST_P(RestoreAfterMoveTest, AttachmentRefusesTheLossOfAWriteBeforeTheMove) {
  take_backup();
  write_two_blocks();
  move_within_targets(GetParam());
  disconnect_client();
  restore_backup();
  overwrite_newest_block();
  EXPECT_EQ(read_after_reconnect(), ErrorCode::kDataLoss);
}

TEST_F(MovedReplicaTest, AbsentAttachmentAcceptsIntactReplicasAfterAMoveAndARestart) {
  write_two_blocks();
  disconnect_client();
  move_within_targets(2);
  restart_targets();
  wait_until_healthy();
  EXPECT_EQ(read_after_reconnect(), ErrorCode::kOk);
}

TEST_F(MovedReplicaTest, CommitsThatANodeHasSeenOnTheFormerDrivesDelayNoMerge) {
  ASSERT_EQ(wait_for(start_io(client_->volume->detach())), ErrorCode::kOk);
  client_->volume.reset();
  move_within_targets(2);
  const auto attachment = simulation_.run_task(client_->node->attach({.volume_name = "data"}));
  ASSERT_TRUE(attachment.is_ok());
  restart_targets();
  wait_until_healthy();
}

}  // namespace
}  // namespace twinblock
