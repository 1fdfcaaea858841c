#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace twinblock {

// Spaces operations to an average rate, after a burst of 100 ms worth.
class RateLimiter {
 public:
  // Cancels all reservations. A rate of 0 is unlimited.
  void set_rate(double units_per_second) {
    next_start_time_ = {};
    units_per_second_ = units_per_second;
  }

  // Divides the rate by `share_count`, also for the units that are reserved.
  void set_share_count(TimePoint now, uint32_t share_count) {
    next_start_time_ = scale_wait(now, next_start_time_, share_count / share_count_);
    share_count_ = share_count;
  }

  // Converts a result of reserve_units() after the share count has been multiplied by `factor`.
  static TimePoint scale_start_time(TimePoint now, TimePoint start_time, double factor) {
    return scale_wait(now, start_time + kBurstDuration, factor) - kBurstDuration;
  }

  bool has_units_after(TimePoint time) const { return next_start_time_ > std::max(time, TimePoint()); }

  // Accounts for `unit_count` units, and returns when the operation may start.
  TimePoint reserve_units(TimePoint now, uint64_t unit_count) {
    if (units_per_second_ == 0) return now;
    next_start_time_ = std::max(next_start_time_, now);
    const TimePoint start_time = next_start_time_ - kBurstDuration;
    next_start_time_ += compute_duration(unit_count);
    return start_time;
  }

  // Undoes reserve_units() for an operation that never starts.
  void release_units(uint64_t unit_count) {
    if (units_per_second_ != 0) next_start_time_ -= compute_duration(unit_count);
  }

 private:
  static TimePoint scale_wait(TimePoint now, TimePoint end_time, double factor) {
    return end_time <= now ? end_time : now + std::chrono::duration_cast<Duration>((end_time - now) * factor);
  }

  Duration compute_duration(uint64_t unit_count) const {
    return std::chrono::duration_cast<Duration>(
        std::chrono::duration<double>(static_cast<double>(unit_count) * share_count_ / units_per_second_));
  }

  static constexpr Duration kBurstDuration = 100ms;

  double units_per_second_ = 0;
  double share_count_ = 1;
  TimePoint next_start_time_;
};

}  // namespace twinblock
