// The single-threaded scheduler of one shard, and its only source of time and randomness. The io_uring event
// loop and the simulator both derive from Environment. Nothing here is thread-safe.
#pragma once

#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>
#include <functional>
#include <memory>

#include "base/random.h"
#include "base/time.h"

namespace twinblock {

using AutoUnlinkHook =
    boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
template <typename Element>
using IntrusiveList = boost::intrusive::list<Element, boost::intrusive::constant_time_size<false>>;

// Work that an Environment runs once per scheduling. Destroying it cancels it.
class Runnable : public AutoUnlinkHook {
 public:
  virtual ~Runnable() = default;
  virtual void run() = 0;
};

class Callback final : public Runnable {
 public:
  explicit Callback(std::function<void()> function) : function_(std::move(function)) {}
  void run() override { function_(); }

 private:
  std::function<void()> function_;
};

class Environment;
class StepScheduler;

// Schedules a Runnable at a deadline. Destroying the timer cancels it.
class Timer
    : public boost::intrusive::set_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  explicit Timer(Runnable& runnable) : runnable_(runnable) {}
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;

  bool is_armed() const { return is_linked(); }
  void cancel() { unlink(); }
  bool operator<(const Timer& other) const { return deadline_ < other.deadline_; }

 private:
  friend class Environment;
  Runnable& runnable_;
  TimePoint deadline_;
};

class Environment {
 public:
  explicit Environment(uint64_t random_seed);
  virtual ~Environment();

  virtual TimePoint get_time() const = 0;
  // Spinning or asleep. A polling loop always uses a whole core, so only this shows its load. Simulated work
  // takes no time.
  virtual Duration get_total_idle_time() const { return get_time().time_since_epoch(); }
  Random& get_random() { return random_; }

  // Appends `runnable` to the run queue, after removing it from any list that holds it.
  void schedule(Runnable& runnable) {
    runnable.unlink();
    run_queue_.push_back(runnable);
  }
  // Runs `runnable` when the run queue is empty, before the shard waits for events: the point at which a
  // batch cannot grow without waiting. Does nothing if it is already scheduled.
  void schedule_when_idle(Runnable& runnable) {
    if (!runnable.is_linked()) idle_queue_.push_back(runnable);
  }
  // Runs `runnable` in a loop iteration that has no other work, one runnable per iteration. A saturated shard
  // has no such iteration, so the caller also arms a timer.
  void schedule_at_low_priority(Runnable& runnable) {
    runnable.unlink();
    low_priority_queue_.push_back(runnable);
  }
  // For work that can form a backlog. See io/step_scheduler.h.
  StepScheduler& get_step_scheduler() { return *step_scheduler_; }
  // Replaces the previous deadline of `timer`. kNoDeadline cancels it.
  void arm_timer(Timer& timer, TimePoint deadline);

  // For the implementation's loop. Fires the due timers, then runs the run queue and the idle queue until
  // they are empty, and the steps of one iteration. Returns whether anything ran.
  bool run_ready_work();
  bool has_ready_work() const { return has_foreground_work() || !low_priority_queue_.empty(); }
  TimePoint get_next_deadline() const { return timers_.empty() ? kNoDeadline : timers_.begin()->deadline_; }

 private:
  friend class StepScheduler;

  // Whether the loop has events to collect or requests to submit. It makes no system call.
  virtual bool has_pending_events() const { return false; }
  bool has_foreground_work() const { return !run_queue_.empty() || !idle_queue_.empty() || may_have_steps_; }
  // Runs the run queue, the steps that `run_step` grants, and the idle queue, in this order of priority.
  void run_queues(bool (StepScheduler::*run_step)());

  Random random_;
  IntrusiveList<Runnable> run_queue_;
  IntrusiveList<Runnable> idle_queue_;
  IntrusiveList<Runnable> low_priority_queue_;
  boost::intrusive::multiset<Timer, boost::intrusive::constant_time_size<false>> timers_;
  std::unique_ptr<StepScheduler> step_scheduler_;
  bool may_have_steps_ = false;
};

}  // namespace twinblock
