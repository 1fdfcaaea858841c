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
    if (units_per_second != units_per_second_) paid_until_ = {};
    units_per_second_ = units_per_second;
  }

  // Accounts for `unit_count` units, and returns when the operation may start.
  TimePoint reserve_units(TimePoint now, uint64_t unit_count) {
    if (units_per_second_ == 0) return now;
    paid_until_ = std::max(paid_until_, now);
    const TimePoint start_time = paid_until_ - kBurstDuration;
    paid_until_ += std::chrono::duration_cast<Duration>(
        std::chrono::duration<double>(static_cast<double>(unit_count) / units_per_second_));
    return start_time;
  }

 private:
  static constexpr Duration kBurstDuration = 100ms;

  double units_per_second_ = 0;
  TimePoint paid_until_;
};

}  // namespace twinblock
