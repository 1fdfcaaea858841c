#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace twinblock {

// Spaces operations to an average rate, after a burst of 100 ms worth.
class RateLimiter {
 public:
  // A rate of 0 is unlimited.
  void set_rate(double units_per_second) {
    if (units_per_second != units_per_second_) next_start_time_ = {};
    units_per_second_ = units_per_second;
  }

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
  Duration compute_duration(uint64_t unit_count) const {
    return std::chrono::duration_cast<Duration>(
        std::chrono::duration<double>(static_cast<double>(unit_count) / units_per_second_));
  }

  static constexpr Duration kBurstDuration = 100ms;

  double units_per_second_ = 0;
  TimePoint next_start_time_;
};

}  // namespace twinblock
