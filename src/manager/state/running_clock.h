#pragma once

#include <algorithm>

#include "io/environment.h"

namespace twinblock::manager {

constexpr Duration kTickInterval = 100ms;

// Counts only the time in which this process was running, so that its own pause, overload or clock step makes
// no peer look silent.
class RunningClock {
 public:
  explicit RunningClock(const Environment& environment)
      : environment_(environment), last_tick_time_(environment.get_time()) {}

  TimePoint get_time() const {
    return running_time_ + std::clamp(environment_.get_time() - last_tick_time_, Duration::zero(), kMaxStep);
  }
  Duration get_real_time_since_tick() const { return environment_.get_time() - last_tick_time_; }
  // Call every kTickInterval.
  void record_tick() {
    running_time_ = get_time();
    last_tick_time_ = environment_.get_time();
  }

 private:
  static constexpr Duration kMaxStep = 2 * kTickInterval;

  const Environment& environment_;
  TimePoint last_tick_time_;
  // Starts late, so that a default TimePoint means "long ago".
  TimePoint running_time_{24h};
};

}  // namespace twinblock::manager
