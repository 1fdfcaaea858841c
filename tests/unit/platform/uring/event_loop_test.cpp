#include <ctime>
#include <thread>

#include "io/task_scope.h"
#include "platform/uring/polling_policy.h"
#include "platform/uring/recent_maximum.h"
#include "unit/platform/uring/loop_fixture.h"

namespace twinblock {
namespace {

using EventLoopTest = LoopFixture;

TEST_F(EventLoopTest, SleepsWhileIdle) {
  const std::clock_t start = std::clock();
  run_for(500ms);
  EXPECT_LT(std::clock() - start, CLOCKS_PER_SEC / 20);
}

TEST_F(EventLoopTest, RunsEveryPostedFunction) {
  int count = 0;
  std::vector<std::jthread> threads(4);
  for (auto& thread : threads) {
    thread = std::jthread([&] {
      for (int index = 0; index < 10'000; ++index) loop->post([&] { ++count; });
    });
  }
  EXPECT_TRUE(run_until([&] { return count == 40'000; }));
}

TEST_F(EventLoopTest, WaitsForABlockingFunctionOnCompletionAndOnCancellation) {
  int count = 0;
  const auto increment_slowly = [&] {
    std::this_thread::sleep_for(20ms);
    ++count;
  };
  loop->run(loop->run_blocking(increment_slowly));
  EXPECT_EQ(count, 1);
  TaskScope(*loop).spawn(loop->run_blocking(increment_slowly));
  EXPECT_EQ(count, 2);
  run_for(1ms);
}

TEST_F(EventLoopTest, WaitsUntilADescriptorIsReadable) {
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe(ends.data()), 0);
  const FileDescriptor reader(ends[0]);
  const FileDescriptor writer(ends[1]);
  TaskScope(*loop).spawn(loop->wait_until_readable(reader.get()));
  TaskScope scope(*loop);
  scope.spawn(loop->wait_until_readable(reader.get()));
  run_for(10ms);
  EXPECT_FALSE(scope.is_empty());
  ASSERT_EQ(write(writer.get(), "x", 1), 1);
  EXPECT_TRUE(run_until([&] { return scope.is_empty(); }));
}

TEST_F(EventLoopTest, MeasuresTasksButNotWaitsAsBusyTime) {
  loop->post([] { std::this_thread::sleep_for(20ms); });
  const TimePoint start_time = loop->get_time();
  run_for(200ms);
  EXPECT_GE(loop->get_longest_busy_time(), 20ms);
  EXPECT_LE(loop->get_longest_busy_time() + loop->get_total_idle_time(), loop->get_time() - start_time);
}

TEST(RecentMaximumTest, KeepsAPeakForOneToTwoMinutes) {
  RecentMaximum maximum;
  maximum.add_sample(TimePoint(1h + 59s), 9ms);
  maximum.add_sample(TimePoint(1h + 61s), 2ms);
  maximum.add_sample(TimePoint(1h + 62s), 1ms);
  EXPECT_EQ(maximum.get_maximum(TimePoint(1h + 119s)), 9ms);
  EXPECT_EQ(maximum.get_maximum(TimePoint(1h + 120s)), 2ms);
  maximum.add_sample(TimePoint(1h + 121s), 1ms);
  EXPECT_EQ(maximum.get_maximum(TimePoint(1h + 180s)), 1ms);
}

TEST(PollingPolicyTest, SpinsOnlyWhileEventsAreFrequentAndTheCoreIsFree) {
  PollingPolicy policy(PollingMode::kAdaptive);
  TimePoint now(1h);
  const auto record_idle_periods = [&](Duration duration) {
    for (int index = 0; index < 100; ++index) {
      const TimePoint start = now + 20us;
      now = start + duration;
      policy.record_idle_period(start, now);
    }
  };
  EXPECT_EQ(policy.get_spin_time(now), 0ns);
  record_idle_periods(20us);
  EXPECT_GT(policy.get_spin_time(now), 0ns);
  policy.record_preemption(now, 10ms);
  EXPECT_GT(policy.get_spin_time(now), 0ns);
  policy.record_preemption(now, 20ms);
  EXPECT_EQ(policy.get_spin_time(now), 0ns);
  EXPECT_GT(policy.get_spin_time(now + 2s), 0ns);
  record_idle_periods(600us);
  EXPECT_EQ(policy.get_spin_time(now + 2s), 0ns);
  EXPECT_GT(policy.get_spin_time(now + 20s), 0ns);
  record_idle_periods(10ms);
  EXPECT_EQ(policy.get_spin_time(now + 20s), 0ns);
}

TEST(PollingPolicyTest, BacksOffOnlyFromACompetitorThatStays) {
  PollingPolicy policy(PollingMode::kAdaptive);
  TimePoint now(1h);
  for (; now < TimePoint(1h + 1s); now += 10ms) {
    policy.record_preemption(now, 500us);
    ASSERT_GT(policy.get_spin_time(now, true), 0ns);
  }
  policy.record_preemption(now, 26ms);
  EXPECT_EQ(policy.get_spin_time(now + 10ms, true), 0ns);
  EXPECT_GT(policy.get_spin_time(now + 20ms, true), 0ns);
  // A period of spinning ends at its first preemption, unless it is a migration attempt.
  std::vector<int> preemption_counts;
  for (bool was_spinning = false; now < TimePoint(1h + 11s); now += 4ms) {
    const bool is_spinning = policy.get_spin_time(now, true) > 0ns;
    if (is_spinning && !was_spinning) preemption_counts.push_back(0);
    was_spinning = is_spinning;
    if (!is_spinning) continue;
    ++preemption_counts.back();
    policy.record_preemption(now, 4ms);
  }
  EXPECT_LT(preemption_counts.size(), 15);
  EXPECT_LE(std::ranges::count_if(preemption_counts, [](int count) { return count > 1; }), 2);
  EXPECT_LE(std::ranges::max(preemption_counts), 7);
  EXPECT_GT(policy.get_spin_time(now + 2s, true), 0ns);
}

}  // namespace
}  // namespace twinblock
