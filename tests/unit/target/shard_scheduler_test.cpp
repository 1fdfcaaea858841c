// T8: the order and the size of a shard's reads. Time stands still unless a test advances it, so the shard
// is saturated.
#include "target/scheduler/shard_scheduler.h"

#include <gtest/gtest.h>

#include "unit/io/manual_environment.h"

namespace twinblock {
namespace {

constexpr size_t kEndlessBytes = size_t{1} << 40;

class ShardSchedulerTest : public testing::Test {
 protected:
  // As a stream, it reads at most once per iteration.
  struct Connection {
    Connection(ShardSchedulerTest& owner, VolumeId volume) : test(owner), volume_id(volume) {}

    void send(size_t size_bytes) {
      unread_bytes += size_bytes;
      flow.schedule_receive(receive);
    }
    void read_input() {
      const size_t size_bytes = std::min(unread_bytes, flow.get_receive_limit_bytes());
      unread_bytes -= size_bytes;
      received_bytes += size_bytes;
      test.iteration_bytes_ += size_bytes;
      flow.record_receive(size_bytes, unread_bytes > 0);
      flow.record_request(drive_index, volume_id, io_class);
      if (test.are_drives_stalled_) test.slots_.emplace_back(test.drives_[drive_index], size_bytes);
      if (unread_bytes > 0) test.environment_.arm_timer(timer, TimePoint::min());
    }

    ShardSchedulerTest& test;
    VolumeId volume_id;
    size_t drive_index = 0;
    IoClass io_class = IoClass::kLatency;
    size_t unread_bytes = 0;
    size_t received_bytes = 0;
    ShardScheduler::Flow flow{test.scheduler_};
    Callback receive{[this] { read_input(); }};
    Callback poll{[this] { send(0); }};
    Timer timer{poll};
  };

  ShardSchedulerTest() {
    for (int index = 0; index < 2; ++index) scheduler_.add_drive(drives_.emplace_back(environment_));
  }

  Connection& add_connection(std::optional<VolumeId> volume_id = {}) {
    return connections_.emplace_back(*this, volume_id.value_or(VolumeId{100 + connections_.size()}));
  }
  // Returns the most bytes of one iteration.
  size_t run_iterations(int iteration_count) {
    size_t max_bytes = 0;
    for (int index = 0; index < iteration_count; ++index) {
      environment_.advance_time({});
      max_bytes = std::max(max_bytes, std::exchange(iteration_bytes_, 0));
    }
    return max_bytes;
  }
  // Keeps the steps short.
  void send_small_request() {
    add_connection().send(kBlockSize);
    run_iterations(1);
  }

  ManualEnvironment environment_;
  std::deque<FairQueue> drives_;
  ShardScheduler scheduler_{environment_};
  std::deque<FairQueue::Slot> slots_;
  std::deque<Connection> connections_;
  bool are_drives_stalled_ = false;
  size_t iteration_bytes_ = 0;
};

TEST_F(ShardSchedulerTest, BacklogOfManyConnectionsDrainsInBoundedIterations) {
  send_small_request();
  for (int index = 0; index < 1000; ++index) add_connection().send(200 << 10);
  EXPECT_LT(run_iterations(4000), 512 << 10);
  for (const Connection& connection : connections_) EXPECT_EQ(connection.unread_bytes, 0);
}

TEST_F(ShardSchedulerTest, LightConnectionIsReadInTheNextIterationBesideHotOnes) {
  Connection& light = add_connection();
  for (int index = 0; index < 64; ++index) add_connection().send(kEndlessBytes);
  run_iterations(200);
  for (int index = 0; index < 100; ++index) {
    light.send(kBlockSize);
    EXPECT_LT(run_iterations(1), 80 << 10);
    EXPECT_EQ(light.unread_bytes, 0);
    run_iterations(16);
  }
}

TEST_F(ShardSchedulerTest, WaveOfASharedVolumeDoesNotDelayALightConnection) {
  for (int index = 0; index < 64; ++index) add_connection(VolumeId{1}).send(kBlockSize);
  run_iterations(100);
  environment_.advance_time(1ms);
  for (Connection& connection : connections_) connection.send(32 << 10);
  Connection& light = add_connection();
  light.send(kBlockSize);
  EXPECT_LT(run_iterations(1), 128 << 10);
  EXPECT_EQ(light.unread_bytes, 0);
}

TEST_F(ShardSchedulerTest, HeavyConnectionDoesNotShortenItsOwnSteps) {
  Connection& connection = add_connection();
  for (int index = 0; index < 20; ++index) {
    environment_.advance_time(10ms);
    connection.send(1 << 20);
    run_iterations(20);
  }
  EXPECT_FALSE(scheduler_.has_short_steps());
}

TEST_F(ShardSchedulerTest, LargeRequestsAreReadInShortStepsOnlyBesideSmallOnes) {
  Connection& bulk = add_connection();
  bulk.io_class = IoClass::kBulk;
  bulk.send(kEndlessBytes);
  EXPECT_GE(run_iterations(10), StepScheduler::kLongStepBytes);
  send_small_request();
  EXPECT_LT(run_iterations(10), StepScheduler::kShortStepBytes + kBlockSize);
}

TEST_F(ShardSchedulerTest, WritersOfASharedVolumeNeitherStarveNorDisplaceAnotherVolume) {
  Connection& exclusive = add_connection();
  for (int index = 0; index < 64; ++index) add_connection(VolumeId{1});
  for (Connection& connection : connections_) connection.send(kEndlessBytes);
  run_iterations(1000);
  for (Connection& connection : connections_) connection.received_bytes = 0;
  run_iterations(5000);
  size_t total_bytes = 0;
  for (const Connection& connection : connections_) total_bytes += connection.received_bytes;
  EXPECT_GT(exclusive.received_bytes, total_bytes / 2 * 45 / 100);
  for (const Connection& connection : connections_)
    EXPECT_GT(connection.received_bytes, total_bytes / connections_.size() * 45 / 100);
}

TEST_F(ShardSchedulerTest, DriveThatIsBehindPausesOnlyItsOwnBulkFlows) {
  Connection& light = add_connection();
  Connection& paused = add_connection();
  Connection& other = add_connection();
  paused.io_class = other.io_class = IoClass::kBulk;
  other.drive_index = 1;
  send_small_request();
  are_drives_stalled_ = true;
  paused.send(kEndlessBytes);
  run_iterations(100);
  const size_t paused_bytes = paused.received_bytes;
  EXPECT_LT(paused_bytes, 256 << 10);
  EXPECT_FALSE(environment_.has_ready_work());

  light.send(kBlockSize);
  other.send(64 << 10);
  run_iterations(100);
  EXPECT_EQ(light.unread_bytes + other.unread_bytes, 0);
  EXPECT_EQ(paused.received_bytes, paused_bytes);

  slots_.clear();
  run_iterations(1);
  EXPECT_GT(paused.received_bytes, paused_bytes);
}

TEST_F(ShardSchedulerTest, DriveThatCompletesNothingPausesItsFlowsOnlyBriefly) {
  are_drives_stalled_ = true;
  Connection& connection = add_connection();
  connection.send(8 << 20);
  run_iterations(400);
  EXPECT_GT(connection.unread_bytes, 0);
  environment_.advance_time(50ms);
  run_iterations(400);
  EXPECT_EQ(connection.unread_bytes, 0);
}

TEST_F(ShardSchedulerTest, SlowDrivePausesNoFlow) {
  FairQueue::Slot(drives_[0], kBlockSize).record_latency(10ms, 10ms);
  are_drives_stalled_ = true;
  Connection& connection = add_connection();
  connection.send(8 << 20);
  run_iterations(400);
  EXPECT_EQ(connection.unread_bytes, 0);
}

TEST_F(ShardSchedulerTest, BacklogIsReportedOnlyWhileTheSocketIsNeverEmptied) {
  Connection& connection = add_connection();
  connection.send(1 << 20);
  EXPECT_EQ(connection.flow.take_backlog_progress(), std::nullopt);
  run_iterations(1);
  EXPECT_EQ(connection.flow.take_backlog_progress(), connection.received_bytes);
  run_iterations(100);
  connection.send(1 << 20);
  EXPECT_EQ(connection.flow.take_backlog_progress(), std::nullopt);
}

}  // namespace
}  // namespace twinblock
