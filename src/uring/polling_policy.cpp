#include "uring/polling_policy.h"

#include <fcntl.h>
#include <sched.h>

#include <algorithm>
#include <array>
#include <cstdlib>

#include "uring/file_descriptor.h"

namespace twinblock {
namespace {

// Below kMaxSpinTime, so that the gap between two bursts does not put every loop on the path to sleep.
constexpr Duration kMaxMeanIdleTime = 300us;
// Each preemption incurs a debt of a multiple of its duration, which time repays. Above the limit, the loop
// does not spin until it has repaid everything. So it tolerates 2 ms of preemption at a time on an overloaded
// machine, and otherwise 25 ms, because the kernel moves only a thread that stays runnable to an idle core.
constexpr int kOverloadedDebtFactor = 250;
constexpr int kSpareCoreDebtFactor = 20;
constexpr Duration kPreemptionDebtLimit = 500ms;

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
  return std::atoi(buffer.data() + field_start) > CPU_COUNT(&cores);
}

Duration PollingPolicy::get_spin_time(TimePoint now, bool is_event_expected) const {
  if (mode_ != PollingMode::kAdaptive) return mode_ == PollingMode::kAlways ? 1h : 0ns;
  const bool is_core_shared = now < backoff_end_;
  return (is_event_expected || mean_idle_time_ < kMaxMeanIdleTime) && !is_core_shared ? kMaxSpinTime : 0ns;
}

void PollingPolicy::record_idle_period(TimePoint start, TimePoint end) {
  const auto add_sample = [](Duration& mean, Duration sample) {
    mean += (std::min(sample, 2 * kMaxSpinTime) - mean) / 16;
  };
  add_sample(mean_idle_time_, end - start);
  add_sample(mean_busy_time_, start - std::exchange(last_idle_end_, end));
}

bool PollingPolicy::should_coalesce_events() const {
  return mode_ == PollingMode::kAdaptive && 2 * mean_idle_time_ > mean_busy_time_;
}

void PollingPolicy::record_preemption(TimePoint now, Duration duration, bool is_machine_overloaded) {
  const int factor = is_machine_overloaded ? kOverloadedDebtFactor : kSpareCoreDebtFactor;
  preemption_debt_end_ =
      std::max(preemption_debt_end_, now) + std::min(factor * duration, kPreemptionDebtLimit);
  if (preemption_debt_end_ >= now + kPreemptionDebtLimit) backoff_end_ = preemption_debt_end_;
}

}  // namespace twinblock
