#pragma once

#include <cstdint>

#include "io/environment.h"
#include "io/synchronization.h"

namespace twinblock {

// R6: the budget of one drive for copy, scrub and verification traffic, as source and as destination. The
// rate falls while over 1% of the drive's foreground requests are slow, and rises while it is the limit.
class RecoveryThrottle final : private Runnable {
 public:
  static constexpr double kMinimumBytesPerSecond = 32 << 20;
  static constexpr double kMaximumBytesPerSecond = 4.0 * (1 << 30);
  // The price of a request, and of each run of metadata that it scans, in bytes of data.
  static constexpr int64_t kRequestCostBytes = 4096;
  static constexpr int64_t kRunCostBytes = 32;

  explicit RecoveryThrottle(Environment& environment);

  void record_foreground_latency(Duration latency) { latencies_.add(latency > slow_latency_); }
  // Takes the foreground p99 of the last second. A medium that is slow without recovery gets a higher limit.
  void update_baseline(Duration p99_latency);

  // Waits for the budget. Lower priorities go first.
  Task<> acquire(int64_t cost_bytes, uint32_t priority);
  // Corrects an estimated cost. `cost_bytes` may be negative.
  void charge(int64_t cost_bytes);
  double get_bytes_per_second() const { return bytes_per_second_; }

 private:
  struct Request : AutoUnlinkHook {
    int64_t cost_bytes;
    uint32_t priority;
    WaitQueue grant;
  };

  struct Samples {
    uint64_t count = 0;
    uint64_t slow_count = 0;

    void add(bool is_slow) {
      ++count;
      slow_count += is_slow ? 1 : 0;
    }
    bool is_p99_slow() const { return slow_count * 100 > count; }
  };

  void arm_timer(TimePoint now);
  // Grants the next request, if it is due.
  void run() override;
  void adapt_rate(TimePoint now);

  Environment& environment_;
  double bytes_per_second_;
  Duration slow_latency_;
  Duration baseline_latency_{};
  Samples latencies_;
  // How late the timer ran. A request waits as long in its socket, which its own latency does not show.
  Samples loop_delays_;
  bool was_limiting_ = false;
  TimePoint window_start_time_;
  TimePoint next_grant_time_;
  TimePoint timer_deadline_;
  IntrusiveList<Request> requests_;
  Timer timer_{*this};
};

}  // namespace twinblock
