#pragma once

#include "io/environment.h"

namespace twinblock {

// Tells whether an event loop has had almost no idle time recently.
class SaturationMeter {
 public:
  explicit SaturationMeter(const Environment& environment) : environment_(environment) {}

  bool check_saturation(TimePoint now) {
    if (const Duration interval = now - start_time_; interval >= kInterval) {
      const Duration idle_time = environment_.get_total_idle_time();
      is_saturated_ = 100 * (idle_time - start_idle_time_) < kMaxIdlePercent * interval;
      start_time_ = now;
      start_idle_time_ = idle_time;
    }
    return is_saturated_;
  }

 private:
  static constexpr Duration kInterval = 10ms;
  static constexpr int kMaxIdlePercent = 10;

  const Environment& environment_;
  TimePoint start_time_ = environment_.get_time();
  Duration start_idle_time_ = environment_.get_total_idle_time();
  bool is_saturated_ = false;
};

}  // namespace twinblock
