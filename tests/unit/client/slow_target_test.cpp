// Slow and partly reachable targets, with the production client, manager and targets.
#include <gmock/gmock.h>

#include "unit/client/client_fixture.h"

namespace twinblock {
namespace {

using testing::HasSubstr;

constexpr uint64_t kBlockCount = 256;

class SlowTargetTest : public ClientTest {
 protected:
  void SetUp() override {
    ClientTest::SetUp();
    fabric_.send_observer = nullptr;
    for (const std::string name : {"target-4", "target-5"}) {
      targets_.push_back(
          {simulation_.add_process(name, Role::kTarget), simulation_.create_disk(name, 256 << 20)});
      start_target(targets_.back());
    }
    simulation_.run_for(12s);
    first_ = &get_replica_target(0);
    second_ = &get_replica_target(1);
  }
  void TearDown() override { tasks_.cancel_all(); }

  // Each of 4 loops of a node writes its own blocks, and checks each before it writes it again.
  Task<> run_load(Client& client, uint64_t first_block) {
    Bytes block(kBlockSize);
    for (uint64_t count = 0;; ++count) {
      const uint64_t offset_bytes = (first_block + count * 37 % kBlockCount) * kBlockSize;
      const auto pass = static_cast<uint8_t>(count / kBlockCount);
      const Bytes data = make_bytes(pass + 1);
      Status status = co_await client.volume->read(offset_bytes, block);
      if (status.is_ok()) status = co_await client.volume->write(offset_bytes, data);
      if (!status.is_ok()) {
        ++error_count_;
        co_return;
      }
      EXPECT_TRUE(block == make_bytes(pass)) << "offset " << offset_bytes;
      ++write_count_;
      co_await sleep_for(client.process, 5ms);
    }
  }

  void start_load(int node_count, pb::AttachmentMode mode = pb::ATTACHMENT_MODE_SHARED) {
    for (int node = 0; node < node_count; ++node) {
      Client& client = attach(mode);
      for (int loop = 0; loop < 4; ++loop) tasks_.spawn(run_load(client, (4 * node + loop) * kBlockCount));
    }
    simulation_.run_for(1s);
    healthy_write_count_ = count_writes();
  }

  uint64_t count_writes() {
    write_count_ = 0;
    simulation_.run_for(1s);
    return write_count_;
  }

  bool is_member(const Target& target) {
    return std::ranges::count(show_volume().groups(0).replicas(), target.process.get_name(),
                              &pb::Replica::target_name) > 0;
  }

  std::string get_problems() {
    pb::AdminRequest request;
    request.mutable_get_status();
    std::string text;
    for (const pb::AdminReply reply = run_admin(request);
         const pb::Problem& problem : reply.status().problems())
      text += problem.description() + '\n';
    return text;
  }

  void expect_eviction(Duration timeout = 5s) {
    simulation_.run_for(timeout);
    EXPECT_FALSE(is_member(*first_));
    EXPECT_THAT(get_problems(), HasSubstr(first_->process.get_name() + " is slow"));
    wait_until_healthy();
    EXPECT_TRUE(is_member(*second_));
    EXPECT_GT(count_writes(), healthy_write_count_ * 9 / 10);
    EXPECT_EQ(error_count_, 0);
  }

  void expect_no_eviction() {
    simulation_.run_for(15s);
    EXPECT_EQ(show_volume().groups(0).epoch(), 1);
  }

  void repeat_fault(Duration period, Duration duration,
                    const std::function<void(bool is_active)>& set_fault) {
    for (Duration time{}; time < 40s; time += period) {
      simulation_.schedule_event(time, std::bind_front(set_fault, true));
      simulation_.schedule_event(time + duration, std::bind_front(set_fault, false));
    }
  }

  Target* first_ = nullptr;
  Target* second_ = nullptr;
  uint64_t write_count_ = 0;
  uint64_t healthy_write_count_ = 0;
  int error_count_ = 0;
};

// The parameter is the number of nodes. One node needs the probes to agree.
class EvictionTest : public SlowTargetTest, public testing::WithParamInterface<int> {
 protected:
  void SetUp() override {
    SlowTargetTest::SetUp();
    start_load(GetParam());
  }
};
INSTANTIATE_TEST_SUITE_P(NodeCounts, EvictionTest, testing::Values(1, 3));

TEST_P(EvictionTest, DelayedLink) {
  fabric_.impair_link(first_->process, {.delay = 10ms});
  expect_eviction();
}

TEST_P(EvictionTest, LossyLink) {
  fabric_.impair_link(first_->process, {.loss_probability = 0.03});
  expect_eviction();
}

TEST_P(EvictionTest, LinkThatDropsLargePackets) {
  fabric_.impair_link(first_->process, {.drops_large_packets = true});
  expect_eviction();
}

TEST_P(EvictionTest, StutteringProcess) {
  repeat_fault(500ms, 400ms,
               [this](bool is_active) { is_active ? first_->process.pause() : first_->process.resume(); });
  expect_eviction();
}

TEST_P(EvictionTest, CommitsOf2Milliseconds) {
  first_->disk->faults.latency = 2ms;
  expect_eviction();
}

TEST_P(EvictionTest, CommitsOf2Seconds) {
  first_->disk->faults.latency = 2s;
  expect_eviction();
}

TEST_P(EvictionTest, BurstsOfSlowCommits) {
  repeat_fault(2s, 400ms,
               [this](bool is_active) { first_->disk->faults.latency = is_active ? 100ms : 100us; });
  expect_eviction(32s);
}

TEST_P(EvictionTest, SlowReads) {
  first_->disk->faults.extra_read_latency = 100ms;
  expect_eviction();
}

TEST_F(SlowTargetTest, ReadsUseFasterReplicaWithoutManager) {
  start_load(1);
  manager_.reset();
  first_->disk->faults.extra_read_latency = 100ms;
  EXPECT_GT(count_writes(), healthy_write_count_ * 3 / 4);
  first_->disk->faults.extra_read_latency = {};
  simulation_.run_for(3s);
  const uint64_t read_count = first_->disk->statistics.read_count;
  count_writes();
  EXPECT_GT(first_->disk->statistics.read_count - read_count, healthy_write_count_ / 4);
}

TEST_F(SlowTargetTest, OneNodeWithLossyLinkEvictsNothing) {
  start_load(2);
  fabric_.impair_link(clients_[0].process, {.loss_probability = 0.05});
  expect_no_eviction();
}

TEST_F(SlowTargetTest, OneNodeWithSlowPathToOneTargetEvictsNothing) {
  start_load(1);
  repeat_fault(100ms, 50ms, [this](bool /*is_active*/) {
    fabric_.stall_connections(clients_[0].process, first_->process, 40ms);
  });
  expect_no_eviction();
}

TEST_F(SlowTargetTest, ClusterThatIsSlowEverywhereEvictsNothing) {
  start_load(3);
  for (Target& target : targets_) {
    target.disk->faults.latency = 20ms;
    fabric_.impair_link(target.process, {.loss_probability = 0.02});
  }
  expect_no_eviction();
}

TEST_F(SlowTargetTest, ProbationOutlastsLeaderAndEndsWhenProbesPass) {
  start_load(1);
  fabric_.impair_link(first_->process, {.delay = 10ms});
  expect_eviction();
  tasks_.cancel_all();
  restart_manager();
  simulation_.run_for(60s);
  EXPECT_THAT(get_problems(), HasSubstr("is slow"));
  fabric_.impair_link(first_->process, {});
  first_->disk->faults.latency = 20ms;
  simulation_.run_for(60s);
  EXPECT_THAT(get_problems(), HasSubstr("is slow"));
  first_->disk->faults = {};
  simulation_.run_for(10s);
  EXPECT_EQ(get_problems(), "");
}

TEST_F(SlowTargetTest, SlowReplicaStaysWithoutReplacement) {
  for (Target& target : targets_) {
    if (is_member(target)) continue;
    pb::AdminRequest request;
    request.mutable_change_target()->set_target_name(target.process.get_name());
    request.mutable_change_target()->set_action(pb::TARGET_ACTION_DRAIN);
    run_admin(request);
  }
  start_load(3);
  fabric_.impair_link(first_->process, {.delay = 10ms});
  expect_no_eviction();
  EXPECT_THAT(get_problems(), HasSubstr("is slow"));
}

// The parameter is the mode, because an exclusive attachment keeps its token.
class EvictionAndFailureTest : public SlowTargetTest,
                               public testing::WithParamInterface<pb::AttachmentMode> {};
INSTANTIATE_TEST_SUITE_P(Modes, EvictionAndFailureTest,
                         testing::Values(pb::ATTACHMENT_MODE_SHARED, pb::ATTACHMENT_MODE_EXCLUSIVE));

TEST_P(EvictionAndFailureTest, LosesNothingAndNeedsNoOperator) {
  start_load(1, GetParam());
  fabric_.impair_link(first_->process, {.delay = 10ms});
  for (int count = 0; count < 500 && is_member(*first_); ++count) simulation_.run_for(10ms);
  second_->disk->faults.extra_read_latency = 20ms;  // Prolongs the copy.
  simulation_.run_for(200ms);
  ASSERT_EQ(show_volume().groups(0).replicas(1).state(), pb::REPLICA_STATE_SYNCING);
  second_->shard.reset();
  wait_until_healthy();
  simulation_.run_for(5s);
  EXPECT_GT(count_writes(), healthy_write_count_ * 9 / 10);
  EXPECT_EQ(error_count_, 0);
}

TEST_F(SlowTargetTest, FenceCompletesWhileMirrorsAreCutFromEachOther) {
  const Client& client = attach(pb::ATTACHMENT_MODE_EXCLUSIVE);
  fabric_.partition(first_->process, second_->process);
  fabric_.partition(client.process, second_->process);
  start_io(client.volume->write(0, make_bytes(1)));
  simulation_.run_for(10ms);
  pb::AdminRequest request;
  request.mutable_fence_node()->set_volume_name("data");
  request.mutable_fence_node()->set_node_name("node-1");
  const Duration start_time = simulation_.get_elapsed_time();
  run_admin(request);
  EXPECT_LT(simulation_.get_elapsed_time() - start_time, 10s);
  EXPECT_THAT(get_problems(), HasSubstr("could not reach target"));
  wait_until_healthy();
}

TEST_F(SlowTargetTest, GroupMovesOffTwoTargetsThatNoNodeReaches) {
  start_load(3);
  for (const Client& client : clients_) {
    for (const Target* target : {first_, second_}) fabric_.partition(client.process, target->process);
  }
  simulation_.run_for(9s);
  EXPECT_GT(count_writes(), healthy_write_count_ * 9 / 10);
  EXPECT_EQ(error_count_, 0);
}

TEST_F(SlowTargetTest, StatusNamesOneNodeThatIsCutFromOneTarget) {
  start_load(1);
  fabric_.partition(clients_[0].process, first_->process);
  simulation_.run_for(3s);
  EXPECT_THAT(get_problems(), HasSubstr("node-1) cannot reach target " + first_->process.get_name()));
  expect_no_eviction();
}

}  // namespace
}  // namespace twinblock
