#include "io/step_scheduler.h"

#include <algorithm>
#include <utility>

namespace twinblock {
namespace {

constexpr Duration kShortStepPeriod = 100ms;
// The minimum shares: a round has a quarter of the latency bytes before it, and background a fifth of that.
constexpr size_t kLatencyBytesPerRoundByte = 4;
constexpr int64_t kBulkBytesPerBackgroundByte = 4;

}  // namespace

void StepScheduler::schedule_step(Runnable& step, IoClass io_class) {
  if (step.is_linked()) return;
  get_queue(io_class).push_back(step);
  environment_.may_have_steps_ = true;
}

size_t StepScheduler::get_step_bytes() const {
  return iteration_time_ < latency_work_time_ + kShortStepPeriod ? kShortStepBytes : kLongStepBytes;
}

bool StepScheduler::has_steps() const {
  return std::ranges::any_of(queues_, [](const auto& queue) { return !queue.empty(); });
}

void StepScheduler::begin_iteration(TimePoint now) {
  iteration_time_ = now;
  latency_bytes_ = 0;
}

size_t StepScheduler::run_first_step(IoClass io_class) {
  Runnable& step = get_queue(io_class).front();
  step.unlink();
  step_cost_bytes_ = 0;
  step.run();
  return std::max(step_cost_bytes_, kMinStepCostBytes);
}

bool StepScheduler::run_latency_step() {
  if (get_queue(IoClass::kLatency).empty() || latency_bytes_ >= kLatencyBudgetBytes) return false;
  latency_bytes_ += run_first_step(IoClass::kLatency);
  return true;
}

bool StepScheduler::begin_round(bool has_pending_events) {
  if (bytes_since_round_ == 0) first_skip_time_ = iteration_time_;
  bytes_since_round_ += std::max(latency_bytes_, kMinStepCostBytes);
  const Duration waiting_time = std::clamp<Duration>(iteration_time_ - first_skip_time_, {}, 1s);
  const size_t due_bytes = std::max<size_t>(bytes_since_round_, waiting_time * kBytesPerMicrosecond / 1us) /
                           kLatencyBytesPerRoundByte;
  // Events that arrived meanwhile go first, until the other classes are due their minimum share.
  if (has_pending_events && due_bytes < kShortStepBytes) return false;
  bytes_since_round_ = 0;
  round_budget_bytes_ = std::clamp(due_bytes, get_step_bytes(), kLongStepBytes);
  return true;
}

bool StepScheduler::run_round_step() {
  const bool has_bulk_step = !get_queue(IoClass::kBulk).empty();
  const bool has_background_step = !get_queue(IoClass::kBackground).empty();
  if (round_budget_bytes_ == 0 || (!has_bulk_step && !has_background_step)) return false;
  const bool is_bulk = has_bulk_step && (bulk_credit_bytes_ > 0 || !has_background_step);
  const size_t cost_bytes = run_first_step(is_bulk ? IoClass::kBulk : IoClass::kBackground);
  const auto signed_cost_bytes = static_cast<int64_t>(cost_bytes);
  bulk_credit_bytes_ = is_bulk ? std::max<int64_t>(bulk_credit_bytes_ - signed_cost_bytes, 0)
                               : signed_cost_bytes * kBulkBytesPerBackgroundByte;
  round_budget_bytes_ -= std::min(round_budget_bytes_, cost_bytes);
  return true;
}

}  // namespace twinblock
