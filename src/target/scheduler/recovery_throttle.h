#pragma once

#include <array>
#include <cstdint>

#include "io/environment.h"
#include "io/synchronization.h"
#include "io/task_scope.h"
#include "target/scheduler/io_price.h"

namespace twinblock {

enum class BackgroundClass : uint8_t { kCopy, kVerification, kScrub };

// R6: the budget of one drive for copy, scrub and verification traffic, as source and as destination. The
// rate falls while over 1% of the drive's foreground requests are slow, and rises while it is the limit.
// A request that is due still runs at low priority, so that recovery cannot overload it.
// The classes that have a backlog divide the rate by their shares.
class RecoveryThrottle final : private Runnable {
 public:
  static constexpr double kMinimumBytesPerSecond = 64 << 20;
  // The longest wait at low priority, which guarantees progress on a saturated shard.
  static constexpr Duration kMaxDeferral = 8ms;
  static constexpr Duration kStartInterval = 500ms;
  static constexpr std::array<double, 3> kShares = {12, 3, 1};  // By BackgroundClass.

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
  // Waits for the budget. Within a class, lower priorities go first.
  Task<> acquire(BackgroundClass io_class, int64_t cost_bytes, uint32_t priority = 0);
  // Corrects an estimated cost. `cost_bytes` may be negative.
  void consume_budget(BackgroundClass io_class, int64_t cost_bytes);
  double get_bytes_per_second() const { return bytes_per_second_; }

 private:
  struct Request : AutoUnlinkHook {
    int64_t cost_bytes;
    uint32_t priority;
    WaitQueue grant;
  };

  struct ClassQueue {
    IntrusiveList<Request> requests;
    double virtual_time = 0;  // Its cost so far, divided by its share.
  };

  // Returns the class with a request that is furthest behind its share, or null.
  ClassQueue* find_next_class();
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
  std::array<ClassQueue, kShares.size()> classes_;
  double virtual_time_ = 0;  // Of the last grant.
  Semaphore start_permit_{environment_, 1};
  Timer timer_{*this};
  Callback grant_callback_{[this] { grant_request(); }};
  Timer deferral_timer_{grant_callback_};
};

}  // namespace twinblock
