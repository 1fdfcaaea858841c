#pragma once

#include <functional>

#include "client/control/hidden_pause_meter.h"
#include "io/environment.h"

namespace twinblock {

// A periodic tick that measures how long this process was paused: a tick that is late reveals the pause.
class PauseClock final : private Runnable {
 public:
  static constexpr Duration kTickInterval = 250ms;

  // `on_pause` receives the time since the last tick, and runs inside observe_time().
  PauseClock(Environment& environment, std::function<void()> on_tick,
             std::function<void(Duration)> on_pause = {})
      : environment_(environment), on_tick_(std::move(on_tick)), on_pause_(std::move(on_pause)) {
    // The jitter spreads the ticks of the nodes that share an event loop.
    environment.arm_timer(timer_, last_tick_time_ + environment.get_random().add_jitter(kTickInterval / 2));
  }

  Environment& get_environment() const { return environment_; }
  Duration get_total_pause() const { return total_pause_; }
  HiddenPauseMeter& get_hidden_pauses() { return hidden_pauses_; }
  // A pause that has just ended, and is not in that total yet. A lower bound, so that no timeout is late.
  Duration get_unobserved_pause(TimePoint now) const {
    const Duration gap = now - last_tick_time_;
    return gap > 2 * kTickInterval ? gap - kTickInterval : Duration();
  }

  // An upper bound.
  TimePoint get_next_tick_time() const { return last_tick_time_ + kTickInterval; }
  // Cheaper than a timer, for a timeout that rarely expires. Scheduling `runnable` cancels this.
  void run_on_next_tick(Runnable& runnable) { tick_waiters_.push_back(runnable); }

  // Returns the time, after accounting for a pause that has just ended.
  TimePoint observe_time() {
    const TimePoint now = environment_.get_time();
    if (const Duration pause = get_unobserved_pause(now); pause > 0s) [[unlikely]] {
      total_pause_ += pause;
      last_tick_time_ = now;
      if (on_pause_) on_pause_(pause + kTickInterval);
    }
    return now;
  }

 private:
  void run() override {
    last_tick_time_ = observe_time();
    environment_.arm_timer(timer_, last_tick_time_ + kTickInterval);
    while (!tick_waiters_.empty()) environment_.schedule(tick_waiters_.front());
    on_tick_();
  }

  Environment& environment_;
  TimePoint last_tick_time_ = environment_.get_time();
  Duration total_pause_{};
  IntrusiveList<Runnable> tick_waiters_;
  std::function<void()> on_tick_;
  std::function<void(Duration)> on_pause_;
  Timer timer_{*this};
  HiddenPauseMeter hidden_pauses_;
};

}  // namespace twinblock
