#include "client/transport/delay_window.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace twinblock {
namespace {

constexpr Duration kShortBasePeriod = 500ms;
constexpr Duration kLongBasePeriod = 30s;
constexpr int kRoundTripsPerBasePeriod = 16;

// journal/decisions/link-window.md has the effect of each of these values.
constexpr Duration kMinTargetDelay = 80us;
// Each sender may also queue this much, so the target of a slower one is higher and the shares converge.
constexpr double kQueuedBytesPerSender = 1 << 10;
constexpr int kBaseDivisor = 50;
constexpr int kJitterSampleCount = 16;
constexpr Duration kMaxLocalRoundTrip = 1ms;

constexpr int kMinSampleCount = 4;
constexpr double kDrainFactor = 0.9;
constexpr double kMinFirstReductionFactor = 0.5;
constexpr double kMinReductionFactor = 0.125;
constexpr double kGrowthPerRound = 0.06;
constexpr double kRoundsPerGrowthStep = 8;
constexpr int kMaxStreakRoundCount = 3;
constexpr Duration kMaxStreakTime = 500ms;
constexpr size_t kTransfersPerWindow = 4;
// The minimum window sends one transfer in this time, but has at most kLargestMinWindowBytes.
constexpr Duration kMaxPacingInterval = 4ms;
constexpr double kLargestMinWindowBytes = 64 << 10;

Duration scale_duration(Duration duration, double factor) {
  return std::chrono::duration_cast<Duration>(duration * factor);
}

}  // namespace

Duration BaseRoundTrip::record_round_trip(size_t size_bytes, Duration round_trip, bool may_have_risen,
                                          TimePoint now) {
  // A route can become longer. But with few samples, a short period can miss each time that the queue is
  // empty.
  const Duration period = may_have_risen ? kShortBasePeriod : kLongBasePeriod;
  if (now - period_start_time_ >= std::max(period, kRoundTripsPerBasePeriod * round_trip)) {
    previous_minima_ = std::exchange(current_minima_, {});
    period_start_time_ = now;
  }
  const int size_index =
      std::min<int>(std::bit_width((std::max<size_t>(size_bytes, 1) - 1) >> 12), current_minima_.size() - 1);
  Duration& minimum = current_minima_[size_index];
  if (minimum == Duration() || round_trip < minimum) minimum = round_trip;
  // The first samples of a size may all have waited in a queue, so the other sizes bound its base.
  Duration base = round_trip;
  for (const Minima* minima : {&current_minima_, &previous_minima_}) {
    for (int index = 0; const Duration other : *minima) {
      if (other != Duration()) base = std::min(base, other * (1 << std::max(size_index - index, 0)));
      ++index;
    }
  }
  return base;
}

TimePoint DelayWindow::get_next_send_time() const {
  if (static_cast<double>(in_flight_bytes_) >= size_bytes_) return kNoDeadline;
  if (!has_seen_queue_) return last_send_time_;
  const auto size_bytes = static_cast<double>(last_send_bytes_);
  return last_send_time_ + std::min(scale_duration(pacing_round_trip_, size_bytes / size_bytes_),
                                    scale_duration(kMaxPacingInterval, size_bytes / kMinTransferBytes));
}

void DelayWindow::record_send(size_t size_bytes, TimePoint now) {
  in_flight_bytes_ += size_bytes;
  peak_in_flight_bytes_ = std::max(peak_in_flight_bytes_, in_flight_bytes_);
  last_send_time_ = now;
  last_send_bytes_ = size_bytes;
}

Duration DelayWindow::get_target_delay(const DelaySample& sample) const {
  const Duration idle_round_trip = sample.base_round_trip + sample.target_time;
  return kMinTargetDelay + sample.base_round_trip / kBaseDivisor +
         scale_duration(idle_round_trip + kMinTargetDelay, kQueuedBytesPerSender / size_bytes_);
}

bool DelayWindow::indicates_queue(const DelaySample& sample) const {
  // Many local senders with less than one transfer each cause most of their jitter themselves.
  const bool is_incast = size_bytes_ < kMinTransferBytes && sample.base_round_trip < kMaxLocalRoundTrip;
  return sample.queueing_delay > std::max(get_target_delay(sample), is_incast ? jitter_ : 2 * jitter_);
}

Duration DelayWindow::record_sample(const RoundTripSample& measured, Duration explained_delay,
                                    TimePoint now) {
  // After a rise of the base, the window ends up small.
  const Duration base = base_round_trip_.record_round_trip(measured.size_bytes, measured.round_trip,
                                                           size_bytes_ <= kLargestMinWindowBytes, now);
  const Duration delay = std::max(measured.round_trip - base - explained_delay, Duration());
  const DelaySample sample{base, delay, measured.target_time};
  jitter_ += (std::chrono::abs(delay - std::exchange(last_delay_, delay)) - jitter_) / kJitterSampleCount;
  // The bound keeps a pause of either process from delaying the next transfer.
  pacing_round_trip_ = base + std::min(delay, 4 * get_target_delay(sample));
  // A queue that grows fast has much jitter.
  if (is_in_slow_start_ && has_delayed_transfer_ &&
      delay <= std::max(get_target_delay(sample), std::min(2 * jitter_, base))) {
    const auto max_size_bytes = std::max(size_bytes_, 2.0 * static_cast<double>(peak_in_flight_bytes_));
    size_bytes_ = std::min(
        size_bytes_ + static_cast<double>(std::max(measured.size_bytes, kMinTransferBytes)), max_size_bytes);
  }
  if (measured.send_time >= round_start_time_) add_to_round(sample, measured.send_time, now);
  return delay;
}

void DelayWindow::add_to_round(const DelaySample& sample, TimePoint send_time, TimePoint now) {
  if (sample_count_++ == 0 || sample.queueing_delay < best_sample_.queueing_delay) best_sample_ = sample;
  if (sample_count_ >= kMinSampleCount && send_time - round_start_time_ >= now - send_time) end_round(now);
}

void DelayWindow::reset_base() {
  streak_.reset();
  base_round_trip_ = {};
  standing_delay_ = {};
  is_in_slow_start_ = true;
}

void DelayWindow::shrink_window(TimePoint now) {
  if (!streak_) streak_ = {now};
  // A delay that no reduction removes is a longer route, or the queue of senders that do not back off.
  if (++streak_->round_count > kMaxStreakRoundCount && now - streak_->start_time > kMaxStreakTime &&
      size_bytes_ <= kLargestMinWindowBytes) {
    has_reset_base_ = true;
    return reset_base();
  }
  // The first long delay may be a stall of either process.
  const double min_factor = streak_->round_count == 1 ? kMinFirstReductionFactor : kMinReductionFactor;
  const Duration base = best_sample_.base_round_trip;
  const Duration idle_round_trip = base + best_sample_.target_time;
  const double factor =
      std::max(kDrainFactor * idle_round_trip / (idle_round_trip + standing_delay_), min_factor);
  const double min_size_bytes =
      std::min(double{kMinTransferBytes} * base / kMaxPacingInterval, kLargestMinWindowBytes);
  size_bytes_ =
      std::max(factor * std::min(size_bytes_, static_cast<double>(peak_in_flight_bytes_)), min_size_bytes);
  has_seen_queue_ = true;
  is_in_slow_start_ = false;
  growth_round_count_ = 0;
}

void DelayWindow::end_round(TimePoint now) {
  standing_delay_ = best_sample_.queueing_delay;
  if (indicates_queue(best_sample_)) {
    shrink_window(now);
  } else {
    streak_.reset();
    // The longer no queue appears, the further away the limit probably is.
    if (has_delayed_transfer_)
      size_bytes_ *= 1 + std::min(kGrowthPerRound * (1 + growth_round_count_++ / kRoundsPerGrowthStep), 1.0);
  }
  round_start_time_ = now;
  sample_count_ = 0;
  peak_in_flight_bytes_ = in_flight_bytes_;
  has_delayed_transfer_ = false;
}

size_t DelayWindow::get_transfer_bytes() const {
  if (!has_seen_queue_) return kMaxTransferBytes;
  return std::clamp(std::bit_floor(static_cast<size_t>(size_bytes_) / kTransfersPerWindow), kMinTransferBytes,
                    kMaxTransferBytes);
}

}  // namespace twinblock
