#pragma once

#include <algorithm>
#include <array>

#include "base/time.h"

namespace twinblock {

// The largest sample of the current and the previous minute. Reading it changes nothing, so every reader with
// an interval of at most a minute sees each peak.
class RecentMaximum {
 public:
  void add_sample(TimePoint now, Duration sample) {
    const int64_t minute = get_minute(now);
    Window& window = windows_[minute % windows_.size()];
    window = {minute, window.minute == minute ? std::max(window.maximum, sample) : sample};
  }
  Duration get_maximum(TimePoint now) const {
    Duration maximum{};
    for (const Window& window : windows_) {
      if (window.minute + 1 >= get_minute(now)) maximum = std::max(maximum, window.maximum);
    }
    return maximum;
  }

 private:
  struct Window {
    int64_t minute = 0;
    Duration maximum{};
  };

  static int64_t get_minute(TimePoint time) { return time.time_since_epoch() / 1min; }

  std::array<Window, 2> windows_;
};

}  // namespace twinblock
