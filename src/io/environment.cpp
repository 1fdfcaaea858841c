#include "io/environment.h"

namespace twinblock {

void Environment::arm_timer(Timer& timer, TimePoint deadline) {
  timer.unlink();
  if (deadline == kNoDeadline) return;
  timer.deadline_ = deadline;
  timers_.insert(timer);
}

bool Environment::run_ready_work() {
  for (const TimePoint now = get_time(); get_next_deadline() <= now;) {
    Timer& timer = *timers_.begin();
    timer.unlink();
    schedule(timer.runnable_);
  }
  const bool has_work = has_ready_work();
  if (has_work && !has_foreground_work()) schedule(low_priority_queue_.front());
  while (has_foreground_work()) {
    Runnable& runnable = (run_queue_.empty() ? idle_queue_ : run_queue_).front();
    runnable.unlink();
    runnable.run();
  }
  return has_work;
}

}  // namespace twinblock
