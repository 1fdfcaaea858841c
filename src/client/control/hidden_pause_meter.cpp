#include "client/control/hidden_pause_meter.h"

#include <utility>

#include "protocol/data_message.h"

namespace twinblock {
namespace {

// NTP changes the rate of each clock by at most 1 in 2,000.
constexpr int kDriftDivisor = 1000;
// A clock that falls further behind across a restart is that of another boot.
constexpr Duration kMaxLagAcrossRestart = 1s;
// From the first reply to a request that follows the change of a clock.
constexpr Duration kVerificationTimeout = 1s;

}  // namespace

void HiddenPauseMeter::enable(const Offsets& offsets, TimePoint now) {
  is_enabled_ = true;
  for (const auto& [name, offset] : offsets) bounds_[name] = {offset - total_pause_, now};
}

HiddenPauseMeter::Offsets HiddenPauseMeter::get_offsets(TimePoint now) const {
  Offsets offsets;
  for (const auto& [name, bound] : bounds_)
    offsets[name] = bound.offset + (now - bound.update_time) / kDriftDivisor + total_pause_;
  return offsets;
}

void HiddenPauseMeter::set_reference_clock(ReferenceClock clock) {
  reference_clock_ = std::move(clock);
  is_reading_due_ = true;
  measure_total_pause();
}

Duration HiddenPauseMeter::measure_total_pause() {
  if (!std::exchange(is_reading_due_, false) || !reference_clock_.read) return total_pause_;
  const std::optional<Sample> sample = reference_clock_.read();
  if (!sample) return total_pause_;
  const Duration max_offset = compute_max_offset(*sample);
  Bound& bound =
      bounds_.try_emplace(reference_clock_.name, Bound{max_offset, sample->end_time}).first->second;
  if (const Duration pause = advance_bound(bound, *sample); pause > 0s) {
    add_pause(pause, bound, sample->end_time);
  } else {
    bound.offset = std::min(bound.offset, max_offset);
  }
  return total_pause_;
}

Duration HiddenPauseMeter::compute_max_offset(const Sample& sample) const {
  // The reply to an earlier request may precede a pause that the corrected time includes.
  const Duration start_pause = sample.start_time > detection_time_ ? total_pause_ : Duration();
  return sample.time + sample.resolution - (sample.start_time + start_pause);
}

Duration HiddenPauseMeter::advance_bound(Bound& bound, const Sample& sample) const {
  bound.offset += (sample.end_time - std::exchange(bound.update_time, sample.end_time)) / kDriftDivisor;
  return sample.time - (sample.end_time + total_pause_) - bound.offset;
}

void HiddenPauseMeter::add_pause(Duration pause, const Bound& witness, TimePoint now) {
  total_pause_ += pause;
  detection_time_ = now;
  // The new clocks may have been read after this pause.
  for (auto& [address, other] : bounds_) {
    if (witness.is_verified && !other.is_verified) other.offset -= pause;
  }
}

void HiddenPauseMeter::record_reply(const Reply& reply, TimePoint now) {
  const auto& [address, incarnation, clock_ticks, send_time] = reply;
  check_time_ = std::max(check_time_, send_time);
  is_reading_due_ = true;
  if (clock_ticks == 0) return;
  const Sample sample{TimePoint(clock_ticks * kClockTickInterval), kClockTickInterval, send_time, now};
  const Duration max_offset = compute_max_offset(sample);
  Bound& bound = bounds_.try_emplace(address, Bound{max_offset, now, 0, !clock_change_time_}).first->second;
  const Duration max_drift = (now - bound.update_time) / kDriftDivisor;
  const bool is_behind = max_offset < bound.offset - max_drift - kMaxLagAcrossRestart;
  const Duration pause = advance_bound(bound, sample);
  const uint64_t previous_incarnation = std::exchange(bound.incarnation, incarnation);
  const bool has_restarted = previous_incarnation != 0 && previous_incarnation != incarnation;
  // A restarted target may be on another machine.
  if (has_restarted && (pause > 0s || is_behind)) {
    bound.offset = max_offset;
    bound.is_verified = false;
    clock_change_time_ = now;
    verification_deadline_.reset();
  } else if (pause > 0s) {
    add_pause(pause, bound, now);
  } else {
    bound.offset = std::min(bound.offset, max_offset);
  }
  if (clock_change_time_ && send_time > *clock_change_time_) verify_bounds(bound, now);
}

void HiddenPauseMeter::verify_bounds(const Bound& replier, TimePoint now) {
  if (!verification_deadline_) verification_deadline_ = now + kVerificationTimeout;
  if (!replier.is_verified && now < *verification_deadline_) return;
  const Duration assumed_pause = replier.is_verified ? Duration() : kAssumedPause;
  total_pause_ += assumed_pause;
  if (assumed_pause > 0s) detection_time_ = now;
  for (auto& [address, bound] : bounds_) {
    bound.offset -= assumed_pause;
    bound.is_verified = true;
  }
  clock_change_time_.reset();
}

}  // namespace twinblock
