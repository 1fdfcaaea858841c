#include "client/transport/link_scheduler.h"

#include <algorithm>

#include "base/simulation_hooks.h"
#include "io/step_scheduler.h"

namespace twinblock {
namespace {

// A request waits at least this long for a frozen target or a hung drive before others get its room.
constexpr Duration kMinOverdueTime = 20ms;
constexpr int kOverdueRoundTripCount = 4;
constexpr Duration kMinDrainInterval = 1s;
constexpr int kRoundTripsPerDrain = 64;
// A saturated event loop delays replies as a link does. But its queue forms batches, and shorter transfers
// would cost it more, so this much delay is not counted.
constexpr Duration kSaturatedLoopDelay = 10ms;

}  // namespace

LinkTransfer::LinkTransfer(LinkScheduler& scheduler, LinkPath& path, size_t size_bytes,
                           std::function<void()> send)
    : scheduler_(scheduler),
      path_(path),
      size_bytes_(size_bytes),
      send_(std::move(send)),
      sequence_(++scheduler.last_sequence_),
      submission_time_(scheduler.environment_.get_time()) {
  path.waiting_transfers.push_back(*this);
  ++path.waiting_count;
  if (!std::exchange(path.is_listed, true)) scheduler.waiting_paths_.push_back(&path);
  scheduler.schedule_step();
}

LinkTransfer::~LinkTransfer() {
  if (!is_sent_) {
    --path_.waiting_count;
  } else if (is_linked()) {
    release_windows();
    scheduler_.schedule_step();
  }
}

void LinkTransfer::start(TimePoint now) {
  unlink();
  --path_.waiting_count;
  scheduler_.sent_transfers_.push_back(*this);
  is_sent_ = true;
  send_time_ = now;
  node_bytes_ = path_.is_silent ? 0 : size_bytes_;
  scheduler_.window_.record_send(node_bytes_, now);
  path_.window.record_send(size_bytes_, now);
  send_();
}

void LinkTransfer::release_windows() {
  unlink();
  scheduler_.window_.release_bytes(node_bytes_);
  path_.window.release_bytes(size_bytes_);
}

void LinkTransfer::record_reply(size_t data_size_bytes, Duration target_time, bool is_target_saturated) {
  const TimePoint now = scheduler_.environment_.get_time();
  const Duration round_trip = std::max<Duration>(now - send_time_ - target_time, 1us);
  scheduler_.last_round_trip_ = round_trip;
  path_.is_silent = false;
  // Beside its own small IO, a saturated node must not let replies queue either.
  const bool is_saturated =
      is_target_saturated || (scheduler_.saturation_.check_saturation(now) && !scheduler_.has_latency_work());
  const Duration loop_delay = is_saturated ? kSaturatedLoopDelay : Duration();
  const RoundTripSample sample{send_time_, round_trip, target_time, data_size_bytes};
  const Duration delay = scheduler_.window_.record_sample(sample, loop_delay, now);
  if (scheduler_.window_.take_base_reset()) {
    for (auto& [name, path] : scheduler_.paths_) path.window.reset_base();
  }
  scheduler_.min_delay_ = std::min(scheduler_.min_delay_.value_or(delay), delay);
  path_.window.record_sample(sample, loop_delay + scheduler_.window_.get_standing_delay(), now);
}

bool LinkScheduler::has_latency_work() const {
  return environment_.get_step_scheduler().get_step_bytes() == StepScheduler::kShortStepBytes;
}

size_t LinkScheduler::get_transfer_bytes(const LinkPath& path) const {
  const size_t step_bytes =
      has_latency_work() || path.has_latency_work ? StepScheduler::kShortStepBytes : kMaxTransferBytes;
  return std::min({step_bytes, window_.get_transfer_bytes(), path.window.get_transfer_bytes()});
}

void LinkScheduler::schedule_step() {
  if (!waiting_paths_.empty()) environment_.get_step_scheduler().schedule_step(step_, IoClass::kBulk);
}

void LinkScheduler::release_overdue_transfers(TimePoint now) {
  const TimePoint overdue_time = now - kMinOverdueTime - kOverdueRoundTripCount * last_round_trip_;
  while (!sent_transfers_.empty() && sent_transfers_.front().send_time_ <= overdue_time) {
    sent_transfers_.front().path_.is_silent = true;
    sent_transfers_.front().release_windows();
  }
}

LinkTransfer* LinkScheduler::select_transfer(TimePoint now, TimePoint& retry_time) {
  const auto is_open = [&](DelayWindow& window) {
    const TimePoint send_time = window.get_next_send_time();
    if (send_time <= now) return true;
    mark_coverage("client_link_wait");
    window.record_wait();
    last_wait_time_ = now;
    retry_time = std::min(retry_time, send_time);
    return false;
  };
  // A sender that started behind a standing queue takes it for the base, until its own bytes have left it.
  if (sent_transfers_.empty()) last_empty_time_ = now;
  if (now - last_empty_time_ > std::max(kMinDrainInterval, kRoundTripsPerDrain * last_round_trip_))
    return nullptr;
  if (!is_open(window_)) return nullptr;
  LinkTransfer* oldest = nullptr;
  for (LinkPath* path : waiting_paths_) {
    LinkTransfer& transfer = path->waiting_transfers.front();
    if (is_open(path->window) && (oldest == nullptr || transfer.sequence_ < oldest->sequence_))
      oldest = &transfer;
  }
  return oldest;
}

void LinkScheduler::run_step() {
  std::erase_if(waiting_paths_, [](LinkPath* path) { return !(path->is_listed = path->waiting_count > 0); });
  if (waiting_paths_.empty()) return;
  const TimePoint now = environment_.get_time();
  release_overdue_transfers(now);
  TimePoint retry_time = now + kMinOverdueTime;
  LinkTransfer* const transfer = select_transfer(now, retry_time);
  if (transfer == nullptr) return environment_.arm_timer(retry_timer_, retry_time);
  environment_.get_step_scheduler().charge_step(transfer->size_bytes_);
  schedule_step();
  transfer->start(now);
}

}  // namespace twinblock
