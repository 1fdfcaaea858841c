// A rebalance between the drives of one target, with the production client, manager and targets.
#include "unit/client/client_fixture.h"

namespace twinblock {
namespace {

constexpr int kVolumeCount = 4;
constexpr size_t kDataBytes = 1 << 20;

// Two targets hold every group, and each has an empty second drive on the same shard.
class LocalMoveTest : public ClientTest {
 protected:
  void SetUp() override {
    ClientTest::SetUp();
    Target* const members[] = {&get_replica_target(0), &get_replica_target(1)};
    for (Target& target : targets_) {
      if (std::ranges::count(members, &target) == 0) remove_target(target);
    }
    for (int index = 0; index < kVolumeCount; ++index) {
      if (index > 0) create_volume(get_volume_name(index), 16 << 20);
      Client& client = attach(pb::ATTACHMENT_MODE_EXCLUSIVE, 30s, get_volume_name(index));
      EXPECT_EQ(write_bytes(client, 0, make_bytes(index + 1, kDataBytes)), ErrorCode::kOk);
    }
    for (Target* target : members) add_second_drive(*target);
  }

  static std::string get_volume_name(int index) {
    return index == 0 ? "data" : fmt::format("data-{}", index);
  }

  void remove_target(Target& target) {
    target.shard.reset();
    simulation_.run_for(1s);
    pb::AdminRequest request;
    request.mutable_change_target()->set_target_name(target.process.get_name());
    request.mutable_change_target()->set_action(pb::TARGET_ACTION_REMOVE);
    run_admin(request);
  }

  void add_second_drive(Target& target) {
    target.shard.reset();
    start_target(target, simulation_.create_disk(target.process.get_name() + "-second", 256 << 20));
    wait_until_healthy();
  }

  void start_rebalance() {
    pb::AdminRequest request;
    request.mutable_rebalance();
    run_admin(request);
  }

  pb::ClusterStatus get_status() {
    pb::AdminRequest request;
    request.mutable_get_status();
    return run_admin(request).status();
  }

  // Starts a rebalance with slow copies. Returns the index of a volume that is moving, or -1.
  int start_slow_move() {
    for (Target& target : targets_) target.disk->faults.extra_read_latency = 50ms;
    start_rebalance();
    simulation_.run_for(50ms);
    for (int index = 0; index < kVolumeCount; ++index) {
      if (show_volume(get_volume_name(index)).groups(0).replicas(1).state() == pb::REPLICA_STATE_SYNCING)
        return index;
    }
    return -1;
  }

  Target& get_mirror(int volume_index) {
    const std::string name = show_volume(get_volume_name(volume_index)).groups(0).replicas(0).target_name();
    return *std::ranges::find(targets_, name, [](const Target& target) { return target.process.get_name(); });
  }

  void expect_intact_volume(int index) {
    EXPECT_TRUE(read_bytes(clients_[index], 0, kDataBytes) == make_bytes(index + 1, kDataBytes)) << index;
    EXPECT_TRUE(verify_copies(get_volume_name(index)).are_copies_identical()) << index;
  }
};

TEST_F(LocalMoveTest, RebalanceFillsTheNewDrives) {
  start_rebalance();
  simulation_.run_for(30s);
  const pb::ClusterStatus status = get_status();
  EXPECT_EQ(status.health(), "ok");
  EXPECT_EQ(status.pending_move_count(), 0);
  for (const pb::TargetStatus& target : status.targets()) {
    for (const pb::DriveStatus& drive : target.drives()) EXPECT_EQ(drive.replica_count(), kVolumeCount / 2);
  }
  for (int index = 0; index < kVolumeCount; ++index) expect_intact_volume(index);
}

TEST_F(LocalMoveTest, LossOfTheMirrorNeedsNoOperator) {
  const int index = start_slow_move();
  ASSERT_GE(index, 0);
  EXPECT_EQ(write_bytes(clients_[index], kDataBytes, make_bytes(9)), ErrorCode::kOk);
  ASSERT_EQ(show_volume(get_volume_name(index)).groups(0).replicas(1).state(), pb::REPLICA_STATE_SYNCING);
  sim::DiskFaults& faults = get_mirror(index).disk->faults;
  faults.failing_read_count = faults.failing_write_count = UINT32_MAX;
  EXPECT_EQ(write_bytes(clients_[index], kDataBytes + kBlockSize, make_bytes(10)), ErrorCode::kOk);
  wait_until_healthy();
  for (int other_index = 0; other_index < kVolumeCount; ++other_index) expect_intact_volume(other_index);
  EXPECT_TRUE(read_bytes(clients_[index], kDataBytes) == make_bytes(9));
}

TEST_F(LocalMoveTest, GroupIsUnavailableWhileItsSalvageLacksAMajority) {
  const int index = start_slow_move();
  ASSERT_GE(index, 0);
  get_mirror(index).shard.reset();
  simulation_.run_for(20s);
  EXPECT_EQ(get_status().health(), "unavailable");
  pb::AdminRequest request;
  request.mutable_salvage_volume()->set_name(get_volume_name(index));
  const auto reply =
      simulation_.run_task(admin_connection_->call_admin(request, administrator_.get_time() + 30s));
  EXPECT_TRUE(reply.get_status().get_message().find("confirm-metadata") != std::string::npos);
}

TEST_F(LocalMoveTest, SourceRestoresBlocksThatAreDamagedOnTheMirror) {
  const int index = start_slow_move();
  ASSERT_GE(index, 0);
  damage_blocks(get_mirror(index), index + 1);
  for (Target& target : targets_) target.disk->faults = {};
  simulation_.run_for(60s);
  expect_intact_volume(index);
}

}  // namespace
}  // namespace twinblock
