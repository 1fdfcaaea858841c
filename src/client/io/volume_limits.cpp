#include "client/io/volume_limits.h"

namespace twinblock {
namespace {

constexpr Duration kIdleDelay = 2s;

}  // namespace

void VolumeLimits::Reservation::reserve_units(TimePoint now) {
  Rates& rates = limits_.rates_;
  start_time_ = rates.byte_limiter.reserve_units(now, size_bytes_);
  if (operation_count_ > 0)
    start_time_ = std::max(start_time_, rates.operation_limiter.reserve_units(now, operation_count_));
  change_count_ = rates.change_count;
  share_count_ = rates.share_count;
}

void VolumeLimits::Reservation::apply_rate_changes() {
  const TimePoint now = limits_.environment_.get_time();
  Rates& rates = limits_.rates_;
  const std::lock_guard lock(rates.mutex);
  if (change_count_ != rates.change_count) return reserve_units(now);
  const double previous_share_count = std::exchange(share_count_, rates.share_count);
  start_time_ = RateLimiter::scale_start_time(now, start_time_, share_count_ / previous_share_count);
}

Task<> VolumeLimits::Reservation::wait_for_start() {
  is_waiting_ = true;
  ++limits_.waiting_count_;
  for (;;) {
    const bool is_notified = co_await limits_.changes_.wait(start_time_);
    if (!is_notified || limits_.has_ended_waits_) break;
    apply_rate_changes();
  }
  end_wait();
}

// Otherwise a caller that cancels and retries would wait longer each time.
void VolumeLimits::Reservation::release_unused_units() {
  if (limits_.environment_.get_time() >= start_time_) return;
  Rates& rates = limits_.rates_;
  const std::lock_guard lock(rates.mutex);
  if (change_count_ != rates.change_count) return;
  rates.operation_limiter.release_units(operation_count_);
  rates.byte_limiter.release_units(size_bytes_);
}

void VolumeLimits::set_rates(uint64_t operations_per_second, uint64_t bytes_per_second) {
  const std::lock_guard lock(rates_.mutex);
  rates_.operation_limiter.set_rate(static_cast<double>(operations_per_second));
  rates_.byte_limiter.set_rate(static_cast<double>(bytes_per_second));
  rates_.is_limited = operations_per_second != 0 || bytes_per_second != 0;
  ++rates_.change_count;
  changes_.notify_all();
}

void VolumeLimits::set_share_count(uint32_t share_count) {
  share_count = std::max(share_count, 1U);
  const std::lock_guard lock(rates_.mutex);
  if (std::exchange(rates_.share_count, share_count) == share_count) return;
  const TimePoint now = environment_.get_time();
  rates_.operation_limiter.set_share_count(now, share_count);
  rates_.byte_limiter.set_share_count(now, share_count);
  changes_.notify_all();
}

void VolumeLimits::end_all_waits() {
  has_ended_waits_ = true;
  changes_.notify_all();
}

bool VolumeLimits::update_activity(TimePoint now) {
  const std::lock_guard lock(rates_.mutex);
  const bool is_idle = !rates_.operation_limiter.has_units_after(now - kIdleDelay) &&
                       !rates_.byte_limiter.has_units_after(now - kIdleDelay);
  return std::exchange(is_idle_, is_idle) != is_idle;
}

}  // namespace twinblock
