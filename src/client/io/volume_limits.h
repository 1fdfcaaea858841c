// The share of one attachment in the IOPS and bandwidth limits of its volume.
#pragma once

#include "client/io/rate_limiter.h"
#include "io/synchronization.h"

namespace twinblock {

class VolumeLimits {
 public:
  // The units of one request.
  class Reservation {
   public:
    Reservation(VolumeLimits& limits, TimePoint now, uint32_t operation_count, uint64_t size_bytes)
        : limits_(limits), submission_time_(now), size_bytes_(size_bytes), operation_count_(operation_count) {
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
    void reserve_units(TimePoint now) {
      start_time_ = limits_.byte_limiter_.reserve_units(now, size_bytes_);
      if (operation_count_ > 0)
        start_time_ = std::max(start_time_, limits_.operation_limiter_.reserve_units(now, operation_count_));
      change_count_ = limits_.change_count_;
    }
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
    bool is_waiting_ = false;
  };

  explicit VolumeLimits(Environment& environment) : environment_(environment) {}

  // A rate of 0 is unlimited. The waiting requests reserve their units again, in their order.
  void set_rates(uint64_t operations_per_second, uint64_t bytes_per_second);
  // See pb::LimitShare. It also applies to the waiting requests.
  void set_share_count(uint32_t share_count);
  // Precondition: no request starts a wait afterwards.
  void end_all_waits();
  size_t get_waiting_count() const { return waiting_count_; }
  // See pb::AttachmentActivity.
  bool is_idle() const { return is_idle_; }
  // Returns whether is_idle() has changed.
  bool update_activity(TimePoint now);

 private:
  Environment& environment_;
  RateLimiter operation_limiter_;
  RateLimiter byte_limiter_;
  uint32_t change_count_ = 0;
  uint32_t share_count_ = 1;
  size_t waiting_count_ = 0;
  bool is_idle_ = true;
  bool has_ended_waits_ = false;
  WaitQueue changes_{environment_};
};

}  // namespace twinblock
