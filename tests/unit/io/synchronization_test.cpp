#include "io/synchronization.h"

#include <gtest/gtest.h>

#include <vector>

#include "io/task_scope.h"
#include "unit/io/manual_environment.h"

namespace twinblock {
namespace {

Task<int> return_one() { co_return 1; }

Task<> sum_ones(int count, int& sum) {
  for (int index = 0; index < count; ++index) sum += co_await return_one();
}

Task<> record_wait(WaitQueue& queue, TimePoint deadline, std::vector<bool>& results) {
  results.push_back(co_await queue.wait(deadline));
}

Task<> count_low_priority_resumption(Environment& environment, int& resumed_count) {
  co_await yield_at_low_priority(environment, 1s);
  ++resumed_count;
}

Task<> hold_permit(Environment& environment, Semaphore& semaphore, int count, std::vector<int>& grants) {
  const Semaphore::Permit permit = co_await semaphore.acquire(count);
  grants.push_back(count);
  co_await sleep_for(environment, 1s);
}

TEST(TaskTest, SynchronousCompletionDoesNotGrowTheStack) {
  ManualEnvironment environment;
  TaskScope scope(environment);
  int sum = 0;
  scope.spawn(sum_ones(1'000'000, sum));
  EXPECT_EQ(sum, 1'000'000);
  EXPECT_TRUE(scope.is_empty());
}

TEST(WaitQueueTest, DistinguishesNotificationFromTimeout) {
  ManualEnvironment environment;
  WaitQueue queue(environment);
  std::vector<bool> results;
  TaskScope scope(environment);
  scope.spawn(record_wait(queue, environment.get_time() + 1s, results));
  scope.spawn(record_wait(queue, environment.get_time() + 1s, results));
  queue.notify_one();
  EXPECT_TRUE(results.empty());
  environment.advance_time(2s);
  EXPECT_EQ(results, (std::vector{true, false}));
}

TEST(LowPriorityTest, ResumesOneWaiterPerIdleIterationAndAllAtTheirDeadline) {
  ManualEnvironment environment;
  int resumed_count = 0;
  TaskScope scope(environment);
  for (int count = 0; count < 3; ++count)
    scope.spawn(count_low_priority_resumption(environment, resumed_count));
  Callback foreground_work([] {});
  environment.schedule(foreground_work);
  environment.advance_time(1ms);
  EXPECT_EQ(resumed_count, 0);
  environment.advance_time(1ms);
  EXPECT_EQ(resumed_count, 1);
  environment.schedule(foreground_work);
  environment.advance_time(1s);
  EXPECT_EQ(resumed_count, 3);
  EXPECT_FALSE(environment.has_ready_work());
}

TEST(TaskScopeTest, CancelledTaskIsNotResumed) {
  ManualEnvironment environment;
  WaitQueue queue(environment);
  std::vector<bool> results;
  TaskScope scope(environment);
  scope.spawn(record_wait(queue, environment.get_time() + 1s, results));
  queue.notify_all();
  scope.cancel_all();
  environment.advance_time(2s);
  EXPECT_TRUE(results.empty());
}

TEST(SemaphoreTest, GrantsInOrderAndSurvivesCancellation) {
  ManualEnvironment environment;
  Semaphore semaphore(environment, 4);
  std::vector<int> grants;
  TaskScope scope(environment);
  TaskScope cancelled_scope(environment);
  scope.spawn(hold_permit(environment, semaphore, 3, grants));
  cancelled_scope.spawn(hold_permit(environment, semaphore, 4, grants));
  scope.spawn(hold_permit(environment, semaphore, 1, grants));
  environment.advance_time(0s);
  EXPECT_EQ(grants, std::vector{3});
  cancelled_scope.cancel_all();
  environment.advance_time(0s);
  EXPECT_EQ(grants, (std::vector{3, 1}));
  environment.advance_time(1s);
  EXPECT_EQ(semaphore.get_available_count(), 4);
}

}  // namespace
}  // namespace twinblock
