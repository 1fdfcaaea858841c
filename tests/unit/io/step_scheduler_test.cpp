#include "io/step_scheduler.h"

#include <gtest/gtest.h>

#include "io/task_scope.h"
#include "unit/io/manual_environment.h"

namespace twinblock {
namespace {

constexpr size_t kStepBytes = StepScheduler::kShortStepBytes;

class StepSchedulerTest : public testing::Test {
 protected:
  // Appends `label` to order_ in each step.
  Task<> run_backlog(IoClass io_class, char label) {
    while (true) {
      co_await wait_for_step(environment_, io_class, kStepBytes);
      order_ += label;
      if (io_class == IoClass::kLatency) environment_.schedule_when_idle(flush_);
    }
  }
  std::string run_iterations(int iteration_count, bool has_latency_work = true) {
    for (int index = 0; index < iteration_count; ++index) {
      if (has_latency_work) environment_.get_step_scheduler().record_latency_work();
      environment_.advance_time(1ms);
    }
    return std::exchange(order_, {});
  }

  ManualEnvironment environment_;
  std::string order_;
  Callback flush_{[this] { order_ += 'F'; }};
  TaskScope tasks_{environment_};
};

TEST_F(StepSchedulerTest, IterationRunsTheLatencyBudgetThenFlushesThenRunsTheBulkShare) {
  tasks_.spawn(run_backlog(IoClass::kBulk, 'b'));
  tasks_.spawn(run_backlog(IoClass::kLatency, 'L'));
  EXPECT_EQ(run_iterations(1), "LLLLLLLLFbb");
  EXPECT_EQ(run_iterations(1), "LLLLLLLLFbb");
}

TEST_F(StepSchedulerTest, RoundIsShortOnlyBesideLatencyWork) {
  tasks_.spawn(run_backlog(IoClass::kBulk, 'b'));
  EXPECT_EQ(run_iterations(1), "b");
  run_iterations(200, false);
  EXPECT_EQ(run_iterations(1, false), "bbbbbbbb");
}

TEST_F(StepSchedulerTest, BackgroundGetsAFifthOfTheRounds) {
  tasks_.spawn(run_backlog(IoClass::kBulk, 'b'));
  tasks_.spawn(run_backlog(IoClass::kBackground, 'c'));
  EXPECT_EQ(run_iterations(10), "cbbbbcbbbb");
}

TEST_F(StepSchedulerTest, DueTimersPostponeARoundOnlyUntilItsShareIsDue) {
  Callback busy_work([] {});
  Timer timer(busy_work);
  Callback rearm([&] { environment_.arm_timer(timer, TimePoint::min()); });
  tasks_.spawn(run_backlog(IoClass::kBulk, 'b'));
  environment_.schedule(rearm);
  EXPECT_EQ(run_iterations(1), "");
  environment_.schedule(rearm);
  EXPECT_EQ(run_iterations(1), "bbbb");
}

TEST_F(StepSchedulerTest, CancelledStepDoesNotRun) {
  tasks_.spawn(run_backlog(IoClass::kBulk, 'b'));
  EXPECT_TRUE(environment_.has_ready_work());
  tasks_.cancel_all();
  EXPECT_EQ(run_iterations(1), "");
  EXPECT_FALSE(environment_.has_ready_work());
}

}  // namespace
}  // namespace twinblock
