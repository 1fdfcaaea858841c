#include "target/scheduler/recovery_throttle.h"

#include <gtest/gtest.h>

#include "sim_environment/simulation.h"

namespace twinblock {
namespace {

constexpr int64_t kTransferBytes = 128 << 10;

class RecoveryThrottleTest : public testing::Test {
 protected:
  // Copies for `duration`, while foreground requests take `latency`. Returns bytes per second.
  Task<double> measure_rate(Duration duration, Duration latency) {
    double total_bytes = 0;
    for (const TimePoint end_time = process.get_time() + duration; process.get_time() < end_time;) {
      co_await throttle.acquire(BackgroundClass::kCopy, kTransferBytes, 0);
      throttle.record_foreground_latency(latency);
      total_bytes += kTransferBytes;
    }
    co_return total_bytes / std::chrono::duration<double>(duration).count();
  }
  Task<> count_granted_bytes(BackgroundClass io_class, int64_t cost_bytes, double& total_bytes) {
    for (;; total_bytes += static_cast<double>(cost_bytes)) co_await throttle.acquire(io_class, cost_bytes);
  }
  Task<> saturate_shard() {
    while (true) co_await sleep_for(process, 0s);
  }
  Task<> record_grant(uint32_t priority, std::vector<uint32_t>& order) {
    co_await throttle.acquire(BackgroundClass::kCopy, 1 << 20, priority);
    order.push_back(priority);
  }
  Task<> record_copy_start(Duration copy_duration, std::vector<TimePoint>& start_times) {
    TaskScope copy_scope(process);
    co_await throttle.wait_for_start_permit(copy_scope);
    start_times.push_back(process.get_time());
    co_await sleep_for(process, copy_duration);
  }

  sim::Simulation simulation;
  sim::Process& process = simulation.add_process("target");
  RecoveryThrottle throttle{process};
};

TEST_F(RecoveryThrottleTest, FallsToTheFloorAndRecovers) {
  simulation.run_task(measure_rate(2s, 3ms));
  EXPECT_NEAR(simulation.run_task(measure_rate(1s, 3ms)) / RecoveryThrottle::kMinimumBytesPerSecond, 1, 0.05);
  simulation.run_task(measure_rate(3s, 100us));
  EXPECT_GT(simulation.run_task(measure_rate(1s, 100us)), 1e9);
}

TEST_F(RecoveryThrottleTest, FallsWhenTheEventLoopStallsRarelyButLong) {
  for (int count = 0; count < 100; ++count) {
    simulation.schedule_event(count * 40ms, [&] { process.pause(); });
    simulation.schedule_event(count * 40ms + 8ms, [&] { process.resume(); });
  }
  simulation.run_task(measure_rate(3s, 100us));
  EXPECT_LT(throttle.get_bytes_per_second(), 2 * RecoveryThrottle::kMinimumBytesPerSecond);
}

TEST_F(RecoveryThrottleTest, ToleratesAMediumThatIsSlowWithoutRecovery) {
  for (int count = 0; count < 10; ++count) throttle.update_baseline(3ms);
  EXPECT_GT(simulation.run_task(measure_rate(2s, 3ms)), 4 * RecoveryThrottle::kMinimumBytesPerSecond);
}

TEST_F(RecoveryThrottleTest, GrantsOneRequestPerDeferralOnASaturatedShard) {
  TaskScope tasks(process);
  process.set_iteration_cost(50us);
  tasks.spawn(saturate_shard());
  const double rate = simulation.run_task(measure_rate(2s, 100us));
  EXPECT_NEAR(rate / kTransferBytes / (1s / RecoveryThrottle::kMaxDeferral), 1, 0.1);
  tasks.cancel_all();
  EXPECT_GT(simulation.run_task(measure_rate(1s, 100us)), RecoveryThrottle::kMinimumBytesPerSecond);
}

TEST_F(RecoveryThrottleTest, StaysAtAConfiguredCeilingBelowTheFloor) {
  RecoveryThrottle limited_throttle(process, 16);
  const TimePoint start_time = process.get_time();
  for (int count = 0; count < 33; ++count)
    simulation.run_task(limited_throttle.acquire(BackgroundClass::kCopy, 1 << 20, 0));
  EXPECT_NEAR((process.get_time() - start_time) / 1ms, 2000, 10);
}

TEST_F(RecoveryThrottleTest, StartsACopyAfterTheIntervalOrTheEndOfThePreviousCopy) {
  std::vector<TimePoint> start_times;
  TaskScope copies(process);
  for (const Duration copy_duration : {60000ms, 20ms, 0ms}) {
    copies.spawn(record_copy_start(copy_duration, start_times));
  }
  ASSERT_EQ(start_times.size(), 1);
  simulation.run_for(1s);
  ASSERT_EQ(start_times.size(), 3);
  EXPECT_EQ(std::chrono::round<std::chrono::milliseconds>(start_times[1] - start_times[0]),
            RecoveryThrottle::kStartInterval);
  EXPECT_EQ(std::chrono::round<std::chrono::milliseconds>(start_times[2] - start_times[1]), 20ms);
}

TEST_F(RecoveryThrottleTest, DividesTheRateByShareWhateverTheRequestSize) {
  double copied_bytes = 0;
  double verified_bytes = 0;
  double scrubbed_bytes = 0;
  TaskScope tasks(process);
  tasks.spawn(count_granted_bytes(BackgroundClass::kCopy, 64 << 10, copied_bytes));
  simulation.run_for(100ms);
  copied_bytes = 0;
  tasks.spawn(count_granted_bytes(BackgroundClass::kVerification, 128 << 10, verified_bytes));
  tasks.spawn(count_granted_bytes(BackgroundClass::kScrub, 32 << 10, scrubbed_bytes));
  simulation.run_for(200ms);
  EXPECT_NEAR(copied_bytes / scrubbed_bytes, 12, 0.5);
  EXPECT_NEAR(verified_bytes / scrubbed_bytes, 3, 0.2);
}

TEST_F(RecoveryThrottleTest, GrantsLowerPrioritiesFirst) {
  std::vector<uint32_t> order;
  TaskScope tasks(process);
  for (const uint32_t priority : {2, 0, 1, 0}) tasks.spawn(record_grant(priority, order));
  simulation.run_for(1s);
  EXPECT_EQ(order, (std::vector<uint32_t>{0, 0, 1, 2}));
}

}  // namespace
}  // namespace twinblock
