#pragma once

#include <optional>

#include "base/time.h"

namespace twinblock {

// Tells a retry loop when its failures have lasted long enough to report, and when to log them.
class FailureStreak {
 public:
  // Returns whether to log this failure: once the streak is persistent, and then every minute.
  bool record_failure(TimePoint now) {
    if (!start_time_ || now - last_time_ > kMaxGap) {
      start_time_ = now;
      next_log_time_ = now + kPersistenceTime;
    }
    last_time_ = now;
    if (now < next_log_time_) return false;
    next_log_time_ = now + kLogInterval;
    return true;
  }
  void record_success() { start_time_.reset(); }
  bool is_persistent() const { return start_time_ && last_time_ - *start_time_ >= kPersistenceTime; }

 private:
  static constexpr Duration kPersistenceTime = 2s;
  static constexpr Duration kMaxGap = 35s;  // Above the longest timeout of one attempt.
  static constexpr Duration kLogInterval = 60s;

  std::optional<TimePoint> start_time_;
  TimePoint last_time_;
  TimePoint next_log_time_;
};

}  // namespace twinblock
