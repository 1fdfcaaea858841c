#include "unit/client/client_fixture.h"

namespace twinblock {
namespace {

class SilentConnectionTest : public ClientTest {
 protected:
  void drop_established_connections(const Client& client) {
    for (const Target& target : targets_) fabric_.stall_connections(client.process, target.process, 1h);
  }
  static uint64_t count_attempts(const Client& client) {
    uint64_t sum = 0;
    for (const auto& [name, count] : client.node->get_statistics().connection_attempt_counts) sum += count;
    return sum;
  }
};

TEST_F(SilentConnectionTest, ForgottenConnectionsCauseOneShortStall) {
  create_volume("idle", 16 << 20);
  Client& client = attach(pb::ATTACHMENT_MODE_SHARED);
  const auto idle_volume = simulation_.run_task(client.node->attach({.volume_name = "idle"}));
  ASSERT_EQ(count_attempts(client), targets_.size());
  drop_established_connections(client);
  fabric_.stall_connections(client.process, manager_process_, 1h);

  const Duration start_time = simulation_.get_elapsed_time();
  EXPECT_EQ(write_bytes(client, 0, make_bytes(1, 16 << 20)), ErrorCode::kOk);
  EXPECT_EQ(wait_for(start_io((*idle_volume)->write(0, make_bytes(1)))), ErrorCode::kOk);
  EXPECT_EQ(wait_for(start_io((*idle_volume)->detach())), ErrorCode::kOk);
  EXPECT_LT(simulation_.get_elapsed_time() - start_time, 3s);
}

TEST_F(SilentConnectionTest, ShortPartitionCostsOnlyOneTrialConnection) {
  Client& client = attach(pb::ATTACHMENT_MODE_EXCLUSIVE);
  for (const Target& target : targets_) fabric_.partition(client.process, target.process);
  const PendingStatus& status = start_io(client.volume->write(0, make_bytes(1)));
  simulation_.run_for(2500ms);
  fabric_.heal();
  EXPECT_EQ(wait_for(status), ErrorCode::kOk);
  EXPECT_EQ(count_attempts(client), 3);
}

// More connections than the pool replaces one at a time. The parameter is the length of the cut.
class ShortCutTest : public SilentConnectionTest, public testing::WithParamInterface<Duration> {
 protected:
  ShortCutTest() { groups_per_volume_ = 8; }

  // Returns the status of a write to all targets that starts with the cut, and of a locked write.
  std::array<const PendingStatus*, 2> cut_node(Duration stall_duration) {
    for (int index = 4; index <= 8; ++index) add_target(fmt::format("target-{}", index));
    simulation_.run_for(2s);
    create_volume("striped", 16 << 20);
    Client& client = attach(kShared, 10s, "striped");
    simulation_.run_for(10s);
    EXPECT_EQ(count_attempts(client), targets_.size());
    const PendingStatus& locked_write = start_io(client.volume->write(8 << 20, make_bytes(1, kSectorSize)));
    EXPECT_TRUE(simulation_.run_until([&] { return count_requests(Opcode::kLockedWrite) > 0; }, 1s));
    const auto cut_peer = [&](const sim::Process& peer) {
      fabric_.partition(client.process, peer);
      fabric_.stall_connections(client.process, peer, stall_duration);
      fabric_.stall_connections(peer, client.process, stall_duration);
    };
    cut_peer(manager_process_);
    for (const Target& target : targets_) cut_peer(target.process);
    const PendingStatus& large_write = start_io(client.volume->write(0, make_bytes(1, 1 << 20)));
    simulation_.run_for(GetParam());
    fabric_.heal();
    return {&large_write, &locked_write};
  }
};

TEST_P(ShortCutTest, ConnectionsResumeWithTheirNextRetransmission) {
  for (const PendingStatus* status : cut_node(6800ms)) EXPECT_EQ(wait_for(*status), ErrorCode::kOk);
  simulation_.run_for(10s);
  EXPECT_LE(count_attempts(clients_.front()), targets_.size() + 2);  // With the trials.
  EXPECT_FALSE(clients_.front().volume->is_fenced());
}

TEST_P(ShortCutTest, ConnectionsThatTheCutHasDroppedAreReplacedWithinTheTimeout) {
  for (const PendingStatus* status : cut_node(1h)) EXPECT_EQ(wait_for(*status), ErrorCode::kOk);
  simulation_.run_for(10s);
  EXPECT_FALSE(clients_.front().volume->is_fenced());
}

INSTANTIATE_TEST_SUITE_P(Durations, ShortCutTest, testing::Values(3500ms, 5s));

TEST_F(SilentConnectionTest, SlowNetworkGetsOneReplacementAtATime) {
  Client& client = attach(pb::ATTACHMENT_MODE_EXCLUSIVE);
  drop_established_connections(client);
  fabric_.options.delay = 600ms;
  const PendingStatus& status = start_io(client.volume->write(0, make_bytes(1)));
  simulation_.run_for(4500ms);
  ASSERT_EQ(count_attempts(client), 3);  // With the trial.
  ASSERT_TRUE(simulation_.run_until([&] { return count_attempts(client) > 3; }));
  simulation_.run_for(400ms);
  EXPECT_EQ(count_attempts(client), 4);
  EXPECT_EQ(wait_for(status), ErrorCode::kOk);
}

}  // namespace
}  // namespace twinblock
