#include "platform/uring/polling_policy.h"

#include <algorithm>

namespace twinblock {
namespace {

// Below kMaxSpinTime, so that the gap between two bursts does not put every loop on the path to sleep. Above
// the gap that a chain of sleeping loops produces at depth 1, so that they do not stay asleep.
constexpr Duration kMaxMeanIdleTime = 800us;
constexpr Duration kMaxMeanIdleTimeOnSharedCore = 300us;
constexpr Duration kSharedCoreWindow = 10s;
// Time repays preemption at this ratio, so housekeeping threads never stop the spinning. Sleeping costs a
// busy loop and its peers 40% more CPU per request, which causes more preemption.
constexpr int kPreemptionDebtFactor = 10;
// The kernel moves only a thread that stays runnable to a free core, so the loop first waits for that. If it
// does not happen, the lower limit applies until the next attempt.
constexpr Duration kMigrationPreemptionLimit = 25ms;
constexpr Duration kSharedCorePreemptionLimit = 3ms;
constexpr Duration kMigrationAttemptInterval = 5s;
constexpr Duration kMinBackoffTime = 16ms;
constexpr Duration kMaxBackoffTime = 1s;

}  // namespace

Result<PollingMode> parse_polling_mode(std::string_view text) {
  if (text == "adaptive") return PollingMode::kAdaptive;
  if (text == "always") return PollingMode::kAlways;
  if (text == "never") return PollingMode::kNever;
  return make_error(ErrorCode::kInvalidArgument,
                    "TWINBLOCK_POLLING is '{}'; it must be adaptive, always or never", text);
}

Duration PollingPolicy::get_spin_time(TimePoint now, bool is_event_expected) const {
  if (mode_ != PollingMode::kAdaptive) return mode_ == PollingMode::kAlways ? 1h : 0ns;
  if (now < backoff_end_) return 0ns;
  const Duration limit =
      now < backoff_end_ + kSharedCoreWindow ? kMaxMeanIdleTimeOnSharedCore : kMaxMeanIdleTime;
  return is_event_expected || mean_idle_time_ < limit ? kMaxSpinTime : 0ns;
}

void PollingPolicy::record_idle_period(TimePoint start, TimePoint end) {
  mean_idle_time_ += (std::min(end - start, 2 * kMaxSpinTime) - mean_idle_time_) / 16;
}

void PollingPolicy::record_preemption(TimePoint now, Duration duration) {
  const bool awaits_migration = now >= next_migration_attempt_;
  const Duration limit = awaits_migration ? kMigrationPreemptionLimit : kSharedCorePreemptionLimit;
  preemption_debt_end_ = std::max(preemption_debt_end_, now) + kPreemptionDebtFactor * duration;
  if (preemption_debt_end_ < now + kPreemptionDebtFactor * limit) return;
  // A competitor that is still there soon after the last backoff is probably permanent.
  const bool is_repeated = now < backoff_end_ + std::max(backoff_time_, kPreemptionDebtFactor * limit);
  backoff_time_ = is_repeated ? std::min(4 * backoff_time_, kMaxBackoffTime) : kMinBackoffTime;
  backoff_end_ = now + backoff_time_;
  if (awaits_migration && is_repeated) next_migration_attempt_ = now + kMigrationAttemptInterval;
  preemption_debt_end_ = now;
}

}  // namespace twinblock
