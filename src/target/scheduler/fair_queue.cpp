#include "target/scheduler/fair_queue.h"

#include "base/simulation_hooks.h"
#include "target/scheduler/io_price.h"

namespace twinblock {
namespace {

// The window shrinks while requests take longer than this, and than the running commit and their own.
constexpr Duration kMaxStoreLatency = 100ms;
constexpr int kMaxCommitLatencyPercent = 250;
constexpr Duration kMaxGrowthLatency = 20ms;
// Neither a short burst nor the last requests of each commit show that a drive is fast.
constexpr uint64_t kMinLowLatencyBytes = 64 << 20;
constexpr uint64_t kMaxLagBytes = 512 << 10;
constexpr size_t kMaxIdleFlowCount = 16384;
// The bulk bytes in flight cover the drive's latency at about twice the throughput of a shard.
constexpr int64_t kBulkBytesPerMicrosecond = 800;
constexpr size_t kMinShortStepLimitBytes = 160 << 10;
constexpr size_t kMinLongStepLimitBytes = 2 << 20;
constexpr size_t kLatencyClassReserveBytes = 1 << 20;
constexpr int kMeanReadCount = 64;

size_t get_cost_bytes(size_t size_bytes) { return get_request_price(size_bytes); }

}  // namespace

FairQueue::Slot::Slot(FairQueue& queue, size_t size_bytes, size_t request_count, bool is_bypassing)
    : queue_(queue),
      cost_bytes_(should_inject_fault("target_full_window") ? kMaxWindowBytes
                                                            : request_count * get_cost_bytes(size_bytes)),
      running_bytes_(queue.running_bytes_ += cost_bytes_),
      bypassing_bytes_(is_bypassing ? cost_bytes_ : 0) {
  queue.bypassing_bytes_ += bypassing_bytes_;
}

FairQueue::Slot::~Slot() {
  queue_.running_bytes_ -= cost_bytes_;
  queue_.bypassing_bytes_ -= bypassing_bytes_;
  ++queue_.completed_count_;
  while (!queue_.completion_waiters_.empty())
    queue_.environment_.schedule(queue_.completion_waiters_.front());
  while (!queue_.entries_.empty() && queue_.has_free_window()) queue_.start_first_entry();
}

void FairQueue::Slot::record_read_latency(Duration latency, Duration commit_latency) const {
  queue_.mean_read_latency_ += std::min(latency, kMaxGrowthLatency) / kMeanReadCount;
  record_latency(latency, commit_latency);
}

void FairQueue::Slot::record_latency(Duration latency, Duration commit_latency) const {
  queue_.mean_read_latency_ -= queue_.mean_read_latency_ / kMeanReadCount;
  queue_.drive_latency_ =
      latency > kMaxStoreLatency ? latency : std::max(commit_latency, queue_.mean_read_latency_);
  size_t& window_bytes = queue_.window_bytes_;
  // On a drive of low bandwidth a larger window makes commits longer, which must not justify that window.
  Duration& base_latency = queue_.base_commit_latency_;
  if (commit_latency > 0s && (window_bytes == kMinWindowBytes || commit_latency < base_latency))
    base_latency = commit_latency;
  const Duration pipeline_latency = base_latency * kMaxCommitLatencyPercent / 100;
  const Duration max_latency = std::max(kMaxStoreLatency, pipeline_latency);
  // Beyond its initial size, the window grows only on a fast drive, which may slow down when its cache is
  // full.
  const bool has_backlog = !queue_.entries_.empty();
  if (has_backlog) queue_.low_latency_bytes_ += cost_bytes_;
  if (latency > std::max(kMaxGrowthLatency, pipeline_latency)) queue_.low_latency_bytes_ = 0;
  const size_t growth_limit_bytes =
      queue_.low_latency_bytes_ < kMinLowLatencyBytes ? kInitialWindowBytes : kMaxWindowBytes;
  if (latency > max_latency) {
    window_bytes -= std::min(cost_bytes_ / 2, window_bytes - kMinWindowBytes);
    // By Little's law, a larger window would have had over twice the maximum latency.
    const auto limit_bytes = static_cast<size_t>(2 * running_bytes_ * max_latency / latency);
    window_bytes = std::clamp(limit_bytes, kMinWindowBytes, window_bytes);
  } else if (has_backlog && window_bytes < growth_limit_bytes) {
    window_bytes = std::min(window_bytes + cost_bytes_ / 2, growth_limit_bytes);
  }
}

FairQueue::Entry::Entry(FairQueue& queue, VolumeId volume_id, AttachmentId attachment_id, size_t size_bytes)
    : queue_(queue),
      volume_id_(volume_id),
      attachment_id_(attachment_id),
      size_bytes_(size_bytes),
      grant_(queue.environment_) {
  if (queue.entries_.empty() || queue.flows_.size() > queue.waiting_flow_count_ + kMaxIdleFlowCount)
    std::erase_if(queue.flows_, [](const auto& entry) { return entry.second.entry_count == 0; });
  Flow& flow = queue.flows_[attachment_id];
  if (flow.entry_count++ == 0) {
    ++queue.waiting_flow_count_;
    ++queue.waiting_flow_counts_[volume_id];
  }
  const BacklogCounts counts{.volume_flow_count = queue.waiting_flow_counts_.at(volume_id),
                             .volume_count = queue.waiting_flow_counts_.size(),
                             .flow_count = queue.waiting_flow_count_};
  flow.finish_time = std::max(flow.finish_time, queue.virtual_time_) +
                     get_virtual_duration(get_cost_bytes(size_bytes), counts);
  position_ = queue.entries_.emplace(flow.finish_time, this);
}

FairQueue::Entry::~Entry() {
  if (!slot_) leave_queue();
}

void FairQueue::Entry::leave_queue() {
  queue_.entries_.erase(position_);
  if (--queue_.flows_.at(attachment_id_).entry_count > 0) return;
  --queue_.waiting_flow_count_;
  if (--queue_.waiting_flow_counts_.at(volume_id_) == 0) queue_.waiting_flow_counts_.erase(volume_id_);
}

bool FairQueue::is_behind(IoClass io_class, bool has_short_steps) const {
  const size_t bulk_limit_bytes =
      std::max<size_t>(has_short_steps ? kMinShortStepLimitBytes : kMinLongStepLimitBytes,
                       drive_latency_ / 1us * kBulkBytesPerMicrosecond);
  const size_t latency_limit_bytes = bulk_limit_bytes + kLatencyClassReserveBytes;
  // The backlog of a slow drive waits here, where it delays no other drive.
  return latency_limit_bytes < window_bytes_ &&
         running_bytes_ >= (io_class == IoClass::kLatency ? latency_limit_bytes : bulk_limit_bytes);
}

void FairQueue::start_first_entry() {
  const auto [finish_time, entry] = *entries_.begin();
  virtual_time_ += get_cost_bytes(entry->size_bytes_) / waiting_flow_counts_.size();
  // The lag is a credit for the next flow that starts a backlog.
  if (finish_time > virtual_time_ + kMaxLagBytes) virtual_time_ = finish_time - kMaxLagBytes;
  entry->leave_queue();
  entry->slot_.emplace(*this, entry->size_bytes_);
  entry->grant_.notify_one();
}

void FairQueue::release_entries() {
  while (!entries_.empty()) start_first_entry();
}

}  // namespace twinblock
