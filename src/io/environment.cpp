#include "io/environment.h"

#include "io/step_scheduler.h"

namespace twinblock {

Environment::Environment(uint64_t random_seed)
    : random_(random_seed), step_scheduler_(std::make_unique<StepScheduler>(*this)) {}

Environment::~Environment() = default;

void Environment::arm_timer(Timer& timer, TimePoint deadline) {
  timer.unlink();
  if (deadline == kNoDeadline) return;
  timer.deadline_ = deadline;
  timers_.insert(timer);
}

bool Environment::run_ready_work() {
  const TimePoint now = get_time();
  while (get_next_deadline() <= now) {
    Timer& timer = *timers_.begin();
    timer.unlink();
    schedule(timer.runnable_);
  }
  const bool has_work = has_ready_work();
  if (has_work && !has_foreground_work()) schedule(low_priority_queue_.front());
  step_scheduler_->begin_iteration(now);
  run_queues(&StepScheduler::run_latency_step);
  if (may_have_steps_ && step_scheduler_->has_steps() &&
      step_scheduler_->begin_round(has_pending_events() || get_next_deadline() <= get_time())) {
    // A loop with a bulk backlog is never idle.
    if (!low_priority_queue_.empty()) schedule(low_priority_queue_.front());
    run_queues(&StepScheduler::run_round_step);
  }
  may_have_steps_ = may_have_steps_ && step_scheduler_->has_steps();
  return has_work;
}

void Environment::run_queues(bool (StepScheduler::*run_step)()) {
  while (true) {
    if (run_queue_.empty()) {
      if (may_have_steps_ && std::invoke(run_step, *step_scheduler_)) continue;
      if (idle_queue_.empty()) return;
    }
    Runnable& runnable = (run_queue_.empty() ? idle_queue_ : run_queue_).front();
    runnable.unlink();
    runnable.run();
  }
}

}  // namespace twinblock
