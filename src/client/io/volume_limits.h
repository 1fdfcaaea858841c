// The share of one attachment in the IOPS and bandwidth limits of its volume.
#pragma once

#include <atomic>

#include "client/io/rate_limiter.h"
#include "client/queues/optional_mutex.h"
#include "io/synchronization.h"

namespace twinblock {

class VolumeLimits {
 public:
  // The part that all queues of the attachment share.
  struct Rates {
    explicit Rates(bool is_shared_by_queues = false) : mutex(is_shared_by_queues) {}

    std::atomic<bool> is_limited = false;
    OptionalMutex mutex;  // For the other members.
    RateLimiter operation_limiter;
    RateLimiter byte_limiter;
    uint32_t change_count = 0;
    uint32_t share_count = 1;
  };

  // The units of one request.
  class Reservation {
   public:
    Reservation(VolumeLimits& limits, TimePoint now, uint32_t operation_count, uint64_t size_bytes)
        : limits_(limits),
          submission_time_(now),
          start_time_(now),
          size_bytes_(size_bytes),
          operation_count_(operation_count) {
      if (!limits.rates_.is_limited) return;
      const std::lock_guard lock(limits.rates_.mutex);
      reserve_units(now);
    }
    Reservation(const Reservation&) = delete;
    Reservation& operator=(const Reservation&) = delete;
    ~Reservation() {
      end_wait();
      if (is_delayed()) release_unused_units();
    }

    TimePoint get_submission_time() const { return submission_time_; }
    bool is_delayed() const { return start_time_ > submission_time_; }
    // Returns when the request may start, or at end_all_waits().
    Task<> wait_for_start();

   private:
    // Precondition: the mutex of the rates is held.
    void reserve_units(TimePoint now);
    void apply_rate_changes();
    void end_wait() {
      if (std::exchange(is_waiting_, false)) --limits_.waiting_count_;
    }
    void release_unused_units();

    VolumeLimits& limits_;
    TimePoint submission_time_;
    TimePoint start_time_;
    uint64_t size_bytes_;
    uint32_t operation_count_;
    uint32_t change_count_ = 0;
    uint32_t share_count_ = 1;
    bool is_waiting_ = false;
  };

  // `shared_rates` is null for a node without queues.
  VolumeLimits(Environment& environment, Rates* shared_rates)
      : environment_(environment), rates_(shared_rates != nullptr ? *shared_rates : own_rates_) {}

  // A rate of 0 is unlimited. The waiting requests reserve their units again, in their order.
  void set_rates(uint64_t operations_per_second, uint64_t bytes_per_second);
  // See pb::LimitShare. It also applies to the waiting requests.
  void set_share_count(uint32_t share_count);
  // Call after another thread may have changed the rates or the share count.
  void update_waiting_requests() { changes_.notify_all(); }
  // Precondition: no request starts a wait afterwards.
  void end_all_waits();
  size_t get_waiting_count() const { return waiting_count_; }
  // See pb::AttachmentActivity.
  bool is_idle() const { return is_idle_; }
  // Returns whether is_idle() has changed.
  bool update_activity(TimePoint now);

 private:
  Environment& environment_;
  Rates own_rates_;
  Rates& rates_;
  size_t waiting_count_ = 0;
  bool is_idle_ = true;
  bool has_ended_waits_ = false;
  WaitQueue changes_{environment_};
};

}  // namespace twinblock
