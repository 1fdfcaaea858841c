// Nodes connect to a new or returning target before an epoch names it.
#include "unit/client/client_fixture.h"

namespace twinblock {
namespace {

class AnnouncedShardTest : public ClientTest {
 protected:
  static constexpr Duration kHandshakeTime = 400ms;

  void SetUp() override {
    ClientTest::SetUp();
    for (int index = 0; index < 12; ++index) attach(kShared);
  }

  bool is_member(const Target& target) {
    return std::ranges::count(show_volume().groups(0).replicas(), target.process.get_name(),
                              &pb::Replica::target_name) > 0;
  }

  size_t count_dialing_nodes(const Target& target, uint64_t min_attempt_count = 1) const {
    return std::ranges::count_if(clients_, [&](const Client& client) {
      return client.node->get_statistics().connection_attempt_counts[target.process.get_name()] >=
             min_attempt_count;
    });
  }

  // Stops the target of a replica, and lets the nodes drop their connections, before its copy is replaced.
  Target& stop_replica_target() {
    Target& target = get_replica_target(1);
    EXPECT_EQ(write_bytes(clients_.front(), 0, make_bytes(1, 1 << 20)), ErrorCode::kOk);
    target.shard.reset();
    simulation_.run_for(500ms);
    EXPECT_FALSE(is_member(target));
    return target;
  }
};

TEST_F(AnnouncedShardTest, NodesConnectToAnEmptyTargetBeforeAFailover) {
  add_target("target-4");
  simulation_.run_for(2s);
  attach(kShared);
  simulation_.run_for(30s);
  for (const Target& target : targets_) {
    EXPECT_EQ(count_dialing_nodes(target), clients_.size());
    EXPECT_EQ(count_dialing_nodes(target, 2), 0);
  }
  const Target& stopped_target = stop_replica_target();
  for (const Target& target : targets_) {
    if (&target != &stopped_target) EXPECT_EQ(count_dialing_nodes(target, 2), 0);
  }
}

TEST_F(AnnouncedShardTest, ReturningTargetJoinsAfterTheNodesHaveConnected) {
  Target& target = stop_replica_target();
  for (const Client& client : clients_) fabric_.partition(client.process, target.process);
  start_target(target);
  for (Duration time{}; time < kHandshakeTime; time += 20ms) {
    simulation_.run_for(20ms);
    const Duration start_time = simulation_.get_elapsed_time();
    ASSERT_EQ(write_bytes(clients_.back(), 0, make_bytes(2)), ErrorCode::kOk);
    ASSERT_LT(simulation_.get_elapsed_time() - start_time, 50ms);
  }
  EXPECT_FALSE(is_member(target));
  fabric_.heal();
  simulation_.run_for(500ms);
  EXPECT_TRUE(is_member(target));
}

TEST_F(AnnouncedShardTest, MoveWaitsForTheConnectionsButNotForFewNodes) {
  Target& source = get_replica_target(1);
  std::ranges::find_if(targets_, [&](const Target& target) { return !is_member(target); })->shard.reset();
  add_target("target-4");
  const Target& destination = targets_.back();
  for (const Client& client : clients_) fabric_.partition(client.process, destination.process);
  pb::AdminRequest request;
  request.mutable_change_target()->set_target_name(source.process.get_name());
  request.mutable_change_target()->set_action(pb::TARGET_ACTION_DRAIN);
  simulation_.run_for(500ms);
  run_admin(request);
  simulation_.run_for(2s);
  EXPECT_FALSE(is_member(destination));
  fabric_.heal();
  fabric_.partition(clients_.front().process, destination.process);
  simulation_.run_for(600ms);
  EXPECT_TRUE(is_member(destination));
}

}  // namespace
}  // namespace twinblock
