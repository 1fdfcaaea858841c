#include "client/control/hidden_pause_meter.h"

#include <utility>

#include "protocol/data_message.h"

namespace twinblock {
namespace {

// NTP changes the rate of each clock by at most 1 in 2,000.
constexpr int kDriftDivisor = 1000;
// A target that has restarted with a larger jump has probably moved to another machine.
constexpr Duration kMaxPauseAcrossRestart = 10min;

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

void HiddenPauseMeter::record_reply(const Reply& reply, TimePoint now) {
  const auto& [address, incarnation, clock_ticks, send_time] = reply;
  check_time_ = std::max(check_time_, send_time);
  if (clock_ticks == 0) return;
  const TimePoint target_time(clock_ticks * kClockTickInterval);
  // The reply to an earlier request may precede a pause that the corrected time includes.
  const Duration send_pause = send_time > detection_time_ ? total_pause_ : Duration();
  const Duration max_offset = target_time + kClockTickInterval - (send_time + send_pause);
  Bound& bound = bounds_.try_emplace(address, Bound{max_offset, now}).first->second;
  bound.offset += (now - std::exchange(bound.update_time, now)) / kDriftDivisor;
  const uint64_t previous_incarnation = std::exchange(bound.incarnation, incarnation);
  const bool has_restarted = previous_incarnation != 0 && previous_incarnation != incarnation;
  const Duration pause = target_time - (now + total_pause_) - bound.offset;
  if (has_restarted && pause > kMaxPauseAcrossRestart) {
    bound.offset = max_offset;
  } else if (pause > 0s) {
    total_pause_ += pause;
    detection_time_ = now;
  } else {
    bound.offset = std::min(bound.offset, max_offset);
  }
}

}  // namespace twinblock
