#include "frontend/hidden_pause_check.h"

namespace twinblock {
namespace {

// After it, the group that was asked may be unavailable.
constexpr Duration kProbeTimeout = 50ms;

}  // namespace

bool HiddenPauseCheck::poll_check(TimePoint time) {
  const TimePoint check_time = attachment_.get_pause_check_time();
  if (check_time >= time && check_time != TimePoint::min()) return true;
  const TimePoint now = environment_.get_time();
  if (check_time >= probe_time_) {
    probe_time_ = now;
    attachment_.probe_next_group();
  } else if (now - probe_time_ >= kProbeTimeout && (probes_.is_empty() || check_time >= round_time_)) {
    probe_time_ = round_time_ = now;
    probes_.spawn(attachment_.probe_all_groups());
  }
  return false;
}

Task<Status> HiddenPauseCheck::run_check(TimePoint deadline) {
  const TimePoint start_time = environment_.get_time();
  for (Duration delay = 1ms; !poll_check(start_time); delay = std::min(2 * delay, kProbeTimeout)) {
    if (attachment_.is_fenced()) co_return ErrorCode::kFenced;
    if (environment_.get_time() >= deadline) co_return ErrorCode::kTimeout;
    co_await sleep_for(environment_, delay);
  }
  co_return {};
}

}  // namespace twinblock
