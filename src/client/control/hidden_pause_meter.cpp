#include "client/control/hidden_pause_meter.h"

#include <utility>

#include "protocol/data_message.h"

namespace twinblock {
namespace {

// NTP changes the rate of each clock by at most 1 in 2,000.
constexpr int kDriftDivisor = 1000;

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

void HiddenPauseMeter::record_reply(const std::string& target_name, uint32_t clock_ticks, TimePoint send_time,
                                    TimePoint now) {
  if (clock_ticks == 0) return;
  const TimePoint target_time(clock_ticks * kClockTickInterval);
  // The reply to an earlier request may precede a pause that the corrected time includes.
  const Duration send_pause = send_time > detection_time_ ? total_pause_ : Duration();
  const Duration max_offset = target_time + kClockTickInterval - (send_time + send_pause);
  Bound& bound = bounds_.try_emplace(target_name, Bound{max_offset, now}).first->second;
  bound.offset += (now - std::exchange(bound.update_time, now)) / kDriftDivisor;
  if (const Duration pause = target_time - (now + total_pause_) - bound.offset; pause > 0s) {
    total_pause_ += pause;
    detection_time_ = now;
  } else {
    bound.offset = std::min(bound.offset, max_offset);
  }
}

}  // namespace twinblock
