// Bounds an iteration of an event loop. Work that can form a backlog runs as steps, whose cost is counted in
// bytes of data. An iteration runs latency steps up to a budget, then commits and flushes, and only then runs
// a short round of bulk or background steps. See docs/internals/scheduler.md.
#pragma once

#include <array>
#include <coroutine>

#include "io/environment.h"
#include "io/io_class.h"

namespace twinblock {

class StepScheduler {
 public:
  static constexpr size_t kLatencyBudgetBytes = 256 << 10;
  static constexpr size_t kShortStepBytes = 32 << 10;
  static constexpr size_t kLongStepBytes = 256 << 10;
  static constexpr size_t kMinStepCostBytes = 1 << 10;
  // About what a loop processes. It converts time into cost.
  static constexpr int64_t kBytesPerMicrosecond = 400;

  explicit StepScheduler(Environment& environment) : environment_(environment) {}

  // Each class runs in order. Does nothing if `step` is already scheduled. Unlinking it cancels it.
  void schedule_step(Runnable& step, IoClass io_class);
  // Adds to the cost of the running step.
  void charge_step(size_t cost_bytes) { step_cost_bytes_ += cost_bytes; }
  // The data that one bulk or background step should process. Short only beside latency work.
  size_t get_step_bytes() const;
  // Keeps the steps short for a while. Call it for each small request.
  void record_latency_work() { latency_work_time_ = iteration_time_; }

  // For Environment.
  void begin_iteration(TimePoint now);
  // Returns false if none is scheduled, or the budget is used.
  bool run_latency_step();
  // Returns whether this iteration has a round of the other classes.
  bool begin_round(bool has_pending_events);
  // Returns false at the end of the round.
  bool run_round_step();
  bool has_steps() const;

 private:
  IntrusiveList<Runnable>& get_queue(IoClass io_class) { return queues_[static_cast<size_t>(io_class)]; }
  // Returns its cost.
  size_t run_first_step(IoClass io_class);

  Environment& environment_;
  std::array<IntrusiveList<Runnable>, kIoClassCount> queues_;
  TimePoint iteration_time_;
  TimePoint latency_work_time_ = TimePoint::min();
  size_t step_cost_bytes_ = 0;
  size_t latency_bytes_ = 0;  // Of this iteration.
  size_t round_budget_bytes_ = 0;
  // Bulk bytes that may still run before the next background step.
  int64_t bulk_credit_bytes_ = 0;
  size_t bytes_since_round_ = 0;
  TimePoint first_skip_time_;  // Valid unless bytes_since_round_ is 0.
};

// Continues the task in a step that costs `cost_bytes`.
class StepWaiter final : public Runnable, public std::suspend_always {
 public:
  StepWaiter(StepScheduler& scheduler, IoClass io_class, size_t cost_bytes)
      : scheduler_(scheduler), io_class_(io_class), cost_bytes_(cost_bytes) {}

  void await_suspend(std::coroutine_handle<> handle) {
    handle_ = handle;
    scheduler_.schedule_step(*this, io_class_);
  }
  void run() override {
    scheduler_.charge_step(cost_bytes_);
    handle_.resume();
  }

 private:
  StepScheduler& scheduler_;
  IoClass io_class_;
  size_t cost_bytes_;
  std::coroutine_handle<> handle_;
};

[[nodiscard]] inline StepWaiter wait_for_step(Environment& environment, IoClass io_class, size_t cost_bytes) {
  return {environment.get_step_scheduler(), io_class, cost_bytes};
}

}  // namespace twinblock
