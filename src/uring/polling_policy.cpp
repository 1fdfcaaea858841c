#include "uring/polling_policy.h"

#include <algorithm>

namespace twinblock {
namespace {

// Below kMaxSpinTime, so that the gap between two bursts does not put every loop on the path to sleep.
constexpr Duration kMaxMeanIdleTime = 300us;
// Each preemption incurs a debt of this multiple of its duration, and spinning stops above the allowance. So
// a loop that shares its core spends about 1/50 of the time finding that out.
constexpr int kPreemptionDebtFactor = 50;
constexpr Duration kPreemptionDebtAllowance = 100ms;
constexpr Duration kMaxPreemptionDebt = 1s;

}  // namespace

Result<PollingMode> parse_polling_mode(std::string_view text) {
  if (text == "adaptive") return PollingMode::kAdaptive;
  if (text == "always") return PollingMode::kAlways;
  if (text == "never") return PollingMode::kNever;
  return make_error(ErrorCode::kInvalidArgument,
                    "TWINBLOCK_POLLING is '{}'; it must be adaptive, always or never", text);
}

Duration PollingPolicy::get_spin_time(TimePoint now) const {
  if (mode_ != PollingMode::kAdaptive) return mode_ == PollingMode::kAlways ? 1h : 0ns;
  const bool is_core_shared = preemption_debt_end_ > now + kPreemptionDebtAllowance;
  return mean_idle_time_ < kMaxMeanIdleTime && !is_core_shared ? kMaxSpinTime : 0ns;
}

void PollingPolicy::record_idle_period(Duration duration) {
  mean_idle_time_ += (std::min(duration, 2 * kMaxSpinTime) - mean_idle_time_) / 16;
}

void PollingPolicy::record_preemption(TimePoint now, Duration duration) {
  preemption_debt_end_ = std::min(std::max(preemption_debt_end_, now) + kPreemptionDebtFactor * duration,
                                  now + kMaxPreemptionDebt);
}

}  // namespace twinblock
