#pragma once

#include <cstdint>

#include "io/environment.h"
#include "io/synchronization.h"
#include "io/task_scope.h"

namespace twinblock {

// R6: the budget of one drive for copy, scrub and verification traffic, as source and as destination. The
// rate falls while over 1% of the drive's foreground requests are slow, and rises while it is the limit.
// A request that is due still runs at low priority, so that recovery cannot overload it.
class RecoveryThrottle final : private Runnable {
 public:
  static constexpr double kMinimumBytesPerSecond = 64 << 20;
  // The longest wait at low priority, which guarantees progress on a saturated shard.
  static constexpr Duration kMaxDeferral = 8ms;
  static constexpr Duration kStartInterval = 500ms;
  // The price of a request, and of each run of metadata that it scans, in bytes of data.
  static constexpr int64_t kRequestCostBytes = 4096;
  static constexpr int64_t kRunCostBytes = 32;

  // The ceiling also applies if it is below kMinimumBytesPerSecond.
  explicit RecoveryThrottle(Environment& environment, uint32_t max_mib_per_second = 4096);

  void record_foreground_latency(Duration latency) {
    ++sample_count_;
    slow_sample_count_ += latency > slow_latency_ ? 1 : 0;
  }
  // Takes the foreground p99 of the last second. A medium that is slow without recovery gets a higher limit.
  void update_baseline(Duration p99_latency);

  // Spaces the starts of the copies to this drive, because each may need a TLS handshake, which occupies both
  // shards for about 2 ms. The next copy starts after kStartInterval, or once `copy_scope` is destroyed.
  Task<> wait_for_start_permit(TaskScope& copy_scope);
  // Waits for the budget. Lower priorities go first.
  Task<> acquire(int64_t cost_bytes, uint32_t priority);
  // Corrects an estimated cost. `cost_bytes` may be negative.
  void consume_budget(int64_t cost_bytes);
  double get_bytes_per_second() const { return bytes_per_second_; }

 private:
  struct Request : AutoUnlinkHook {
    int64_t cost_bytes;
    uint32_t priority;
    WaitQueue grant;
  };

  void arm_timer(TimePoint now);
  void run() override;
  void grant_request();
  void adapt_rate(TimePoint now);

  Environment& environment_;
  const double max_bytes_per_second_;
  double bytes_per_second_;
  Duration slow_latency_;
  Duration baseline_latency_{};
  uint64_t sample_count_ = 0;
  uint64_t slow_sample_count_ = 0;
  // The time in which an arriving request would have waited in its socket for longer than slow_latency_,
  // which its own latency does not show. The lateness of the timer measures it.
  Duration stall_time_{};
  bool was_limiting_ = false;
  TimePoint window_start_time_;
  TimePoint next_grant_time_;
  TimePoint timer_deadline_;
  IntrusiveList<Request> requests_;
  Semaphore start_permit_{environment_, 1};
  Timer timer_{*this};
  Callback grant_callback_{[this] { grant_request(); }};
  Timer deferral_timer_{grant_callback_};
};

}  // namespace twinblock
