#include "platform/uring/polling_policy.h"

#include <fcntl.h>
#include <sched.h>

#include <algorithm>
#include <array>
#include <cstdlib>

#include "base/file_descriptor.h"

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
// With spare cores the limit is higher, because the kernel moves only a thread that stays runnable.
constexpr Duration kOverloadedPreemptionLimit = 3ms;
constexpr Duration kSpareCorePreemptionLimit = 25ms;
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

bool check_machine_overload() {
  const FileDescriptor file(open("/proc/loadavg", O_RDONLY | O_CLOEXEC));
  std::array<char, 128> buffer{};
  cpu_set_t cores;
  if (read(file.get(), buffer.data(), buffer.size() - 1) <= 0 ||
      sched_getaffinity(0, sizeof(cores), &cores) != 0)
    return true;
  // The fourth field is "RUNNABLE/TOTAL".
  const std::string_view text(buffer.data());
  const size_t field_start = text.rfind(' ', text.find('/')) + 1;
  return std::strtol(buffer.data() + field_start, nullptr, 10) > CPU_COUNT(&cores);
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

void PollingPolicy::record_preemption(TimePoint now, Duration duration, bool is_machine_overloaded) {
  const Duration limit = is_machine_overloaded ? kOverloadedPreemptionLimit : kSpareCorePreemptionLimit;
  preemption_debt_end_ = std::max(preemption_debt_end_, now) + kPreemptionDebtFactor * duration;
  if (preemption_debt_end_ < now + kPreemptionDebtFactor * limit) return;
  // A competitor that is still there soon after the last backoff is probably permanent.
  const bool is_repeated = now < backoff_end_ + std::max(backoff_time_, kPreemptionDebtFactor * limit);
  backoff_time_ = is_repeated ? std::min(4 * backoff_time_, kMaxBackoffTime) : kMinBackoffTime;
  backoff_end_ = now + backoff_time_;
  preemption_debt_end_ = now;
}

}  // namespace twinblock
