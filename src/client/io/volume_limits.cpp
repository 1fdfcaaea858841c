#include "client/io/volume_limits.h"

namespace twinblock {
namespace {

constexpr Duration kIdleDelay = 2s;

}  // namespace

Task<> VolumeLimits::Reservation::wait_for_start() {
  is_waiting_ = true;
  ++limits_.waiting_count_;
  for (double share_count = limits_.share_count_;; share_count = limits_.share_count_) {
    const bool is_notified = co_await limits_.changes_.wait(start_time_);
    if (!is_notified || limits_.has_ended_waits_) break;
    const TimePoint now = limits_.environment_.get_time();
    if (change_count_ != limits_.change_count_) {
      reserve_units(now);
    } else {
      start_time_ = RateLimiter::scale_start_time(now, start_time_, limits_.share_count_ / share_count);
    }
  }
  end_wait();
}

// Otherwise a caller that cancels and retries would wait longer each time.
void VolumeLimits::Reservation::release_unused_units() {
  if (limits_.environment_.get_time() >= start_time_ || change_count_ != limits_.change_count_) return;
  limits_.operation_limiter_.release_units(operation_count_);
  limits_.byte_limiter_.release_units(size_bytes_);
}

void VolumeLimits::set_rates(uint64_t operations_per_second, uint64_t bytes_per_second) {
  operation_limiter_.set_rate(static_cast<double>(operations_per_second));
  byte_limiter_.set_rate(static_cast<double>(bytes_per_second));
  ++change_count_;
  changes_.notify_all();
}

void VolumeLimits::set_share_count(uint32_t share_count) {
  share_count = std::max(share_count, 1U);
  if (std::exchange(share_count_, share_count) == share_count) return;
  const TimePoint now = environment_.get_time();
  operation_limiter_.set_share_count(now, share_count);
  byte_limiter_.set_share_count(now, share_count);
  changes_.notify_all();
}

void VolumeLimits::end_all_waits() {
  has_ended_waits_ = true;
  changes_.notify_all();
}

bool VolumeLimits::update_activity(TimePoint now) {
  const bool is_idle = !operation_limiter_.has_units_after(now - kIdleDelay) &&
                       !byte_limiter_.has_units_after(now - kIdleDelay);
  return std::exchange(is_idle_, is_idle) != is_idle;
}

}  // namespace twinblock
