#include "target/scheduler/shard_scheduler.h"

#include "base/simulation_hooks.h"
#include "target/scheduler/io_price.h"

namespace twinblock {
namespace {

// What a flow may use beyond its fair share before it is demoted.
constexpr uint64_t kBurstBytes = 128 << 10;
// The writers of a shared volume arrive in waves, and each has regained its burst by then.
constexpr size_t kMaxLatencyFlowsPerVolume = 2;
// A flow near the limit of its share would otherwise shorten its own steps.
constexpr int kHeavyStepCount = 64;
// A node's batch of small writes stays whole.
constexpr size_t kSmallRequestReadBytes = 68 << 10;
// For the header, the runs and the TLS records around the data of one step.
constexpr size_t kMessageOverheadBytes = 2 << 10;
// After this many requests for one drive, a flow no longer waits for the other drives.
constexpr uint8_t kSingleDriveRequestCount = 32;
// A drive that completes nothing may be hung, or may need a settle message that is still in a socket.
constexpr Duration kMaxDrivePause = 50ms;
constexpr size_t kMinBacklogFlowCount = 64;
// With so many bulk flows, throughput matters more than the latency of the others.
constexpr size_t kMinOverloadFlowCount = 256;

}  // namespace

void ShardScheduler::Flow::schedule_receive(Runnable& receive) {
  if (receive.is_linked()) return;
  steps_.push_back(receive);
  if (!is_linked()) scheduler_.enqueue_flow(*this);
}

size_t ShardScheduler::Flow::get_step_limit_bytes() const {
  const size_t step_bytes = scheduler_.steps_.get_step_bytes() + kMessageOverheadBytes;
  return has_bulk_requests_ ? step_bytes : std::max(step_bytes, kSmallRequestReadBytes);
}

size_t ShardScheduler::Flow::get_receive_limit_bytes() {
  if (should_inject_fault("target_short_receive"))
    return 1 + scheduler_.environment_.get_random().draw_below(2 * kBlockSize);
  return get_step_limit_bytes();
}

void ShardScheduler::Flow::record_receive(size_t size_bytes, bool has_more_input) {
  has_more_input_ = has_more_input;
  backlog_progress_bytes_ += size_bytes;
  scheduler_.charge_flow(*this, size_bytes);
}

void ShardScheduler::Flow::record_request(size_t drive_index, VolumeId volume_id, IoClass io_class) {
  const auto drive_lane_index = static_cast<uint32_t>(kFirstDriveLane + drive_index);
  if (std::exchange(last_drive_lane_index_, drive_lane_index) != drive_lane_index) {
    same_drive_request_count_ = 0;
    lane_index_ = lane_index_ == kDrivelessLane ? drive_lane_index : kAllDrivesLane;
  } else if (++same_drive_request_count_ == kSingleDriveRequestCount) {
    lane_index_ = drive_lane_index;
  }
  volume_id_ = volume_id;
  // The second case is a node that has both small and large IO.
  const bool is_latency_work =
      io_class == IoClass::kLatency && (heavy_step_count_ == 0 || has_bulk_requests_);
  if (is_latency_work && scheduler_.flow_counts_[to_integer(IoClass::kBulk)] < kMinOverloadFlowCount)
    scheduler_.steps_.record_latency_work();
  has_bulk_requests_ = io_class != IoClass::kLatency;
}

bool ShardScheduler::Flow::try_charge_step(size_t cost_bytes) {
  if (scheduler_.running_cost_bytes_ + cost_bytes > get_step_limit_bytes() + kRequestPriceBytes) return false;
  scheduler_.charge_flow(*this, cost_bytes);
  return true;
}

ShardScheduler::Flow::Turn ShardScheduler::Flow::wait_for_turn(size_t cost_bytes) {
  has_bulk_requests_ = true;
  return {*this, cost_bytes};
}

std::optional<size_t> ShardScheduler::Flow::take_backlog_progress() {
  const size_t progress_bytes = std::exchange(backlog_progress_bytes_, 0);
  const bool has_backlog = is_waiting() || has_more_input_;
  if (!std::exchange(has_uninterrupted_backlog_, has_backlog) || !has_backlog) return std::nullopt;
  return progress_bytes;
}

ShardScheduler::ShardScheduler(Environment& environment)
    : environment_(environment),
      steps_(environment.get_step_scheduler()),
      idle_time_(environment.get_total_idle_time()) {
  while (lanes_.size() < kFirstDriveLane) lanes_.emplace_back(*this, nullptr);
}

void ShardScheduler::add_drive(FairQueue& queue) { lanes_.emplace_back(*this, &queue); }

void ShardScheduler::enqueue_flow(Flow& flow) {
  const Duration idle_time = environment_.get_total_idle_time();
  const Duration new_idle_time =
      std::clamp<Duration>(idle_time - std::exchange(idle_time_, idle_time), {}, 1s);
  // Any flow could have used that time.
  virtual_time_ += new_idle_time * StepScheduler::kBytesPerMicrosecond / 1us;
  flow.start_time_ = std::max(flow.start_time_, virtual_time_);
  VolumeFlowCounts& volume_counts = volume_flow_counts_[flow.volume_id_];
  flow.is_queued_with_small_requests_ = !flow.has_bulk_requests_;
  ++volume_counts.total_count;
  volume_counts.small_request_count += flow.is_queued_with_small_requests_ ? 1 : 0;
  const bool is_heavy = flow.start_time_ > virtual_time_ + kBurstBytes;
  const bool is_in_wave =
      volume_counts.small_request_count > kMaxLatencyFlowsPerVolume && flow.volume_id_ != VolumeId{};
  flow.heavy_step_count_ = is_heavy ? kHeavyStepCount : std::max(flow.heavy_step_count_ - 1, 0);
  const IoClass io_class =
      is_heavy || is_in_wave || flow.has_bulk_requests_ ? IoClass::kBulk : IoClass::kLatency;
  flow.queued_class_ = io_class;
  flow.queued_volume_id_ = flow.volume_id_;
  ++flow_counts_[to_integer(io_class)];
  lanes_[flow.lane_index_].queues[to_integer(io_class)].insert(flow);
  schedule_step(io_class);
}

void ShardScheduler::dequeue_flow(Flow& flow) {
  if (!flow.is_linked()) return;
  flow.unlink();
  --flow_counts_[to_integer(flow.queued_class_)];
  const auto entry = volume_flow_counts_.find(flow.queued_volume_id_);
  entry->second.small_request_count -= flow.is_queued_with_small_requests_ ? 1 : 0;
  if (--entry->second.total_count == 0) volume_flow_counts_.erase(entry);
}

void ShardScheduler::schedule_steps() {
  schedule_step(IoClass::kLatency);
  schedule_step(IoClass::kBulk);
}

void ShardScheduler::schedule_step(IoClass io_class) {
  if (flow_counts_[to_integer(io_class)] > 0)
    steps_.schedule_step(io_class == IoClass::kBulk ? bulk_step_ : latency_step_, io_class);
}

bool ShardScheduler::should_pause_drive(Lane& lane, IoClass io_class) {
  if (!lane.drive->is_behind(io_class, has_short_steps())) return false;
  const TimePoint now = environment_.get_time();
  const uint64_t completed_count = lane.drive->get_completed_count();
  if (std::exchange(lane.completed_count, completed_count) != completed_count ||
      lane.pause_start_time == TimePoint::min())
    lane.pause_start_time = now;
  if (now >= lane.pause_start_time + kMaxDrivePause) return false;
  mark_coverage("target_drive_pause");
  lane.drive->schedule_at_completion(lane.completion);
  if (!pause_timer_.is_armed()) environment_.arm_timer(pause_timer_, lane.pause_start_time + kMaxDrivePause);
  return true;
}

ShardScheduler::Flow* ShardScheduler::find_next_flow(IoClass io_class) {
  Flow* next = nullptr;
  const auto compare_first_flow = [&](Lane& lane) {
    FlowQueue& queue = lane.queues[to_integer(io_class)];
    if (!queue.empty() && (next == nullptr || *queue.begin() < *next)) next = &*queue.begin();
  };
  bool has_paused_drive = false;
  for (auto lane = lanes_.begin() + kFirstDriveLane; lane != lanes_.end(); ++lane) {
    if (should_pause_drive(*lane, io_class)) {
      has_paused_drive = true;
    } else {
      compare_first_flow(*lane);
    }
  }
  if (!has_paused_drive) compare_first_flow(lanes_[kAllDrivesLane]);
  compare_first_flow(lanes_[kDrivelessLane]);
  return next;
}

void ShardScheduler::run_step(IoClass io_class) {
  Flow* const flow = find_next_flow(io_class);
  if (flow == nullptr) return on_backlog_();
  dequeue_flow(*flow);
  // The minimum share of the bulk class must not give credit to flows that saturate the latency class.
  if (flow->start_time_ > virtual_time_ + kBurstBytes && flow_counts_[to_integer(IoClass::kLatency)] == 0)
    virtual_time_ = flow->start_time_ - kBurstBytes;
  flow->has_more_input_ = false;
  if (flow->is_waiting()) {
    running_cost_bytes_ = 0;
    charge_flow(*flow, kRequestPriceBytes);
    Runnable& step = flow->steps_.front();
    step.unlink();
    step.run();
    if (flow->is_waiting() && !flow->is_linked()) enqueue_flow(*flow);
  }
  flow->has_uninterrupted_backlog_ &= flow->has_more_input_;
  if (flow->has_more_input_ || flow_counts_[to_integer(io_class)] >= kMinBacklogFlowCount) on_backlog_();
  schedule_step(io_class);
}

void ShardScheduler::charge_flow(Flow& flow, size_t cost_bytes) {
  steps_.charge_step(cost_bytes);
  running_cost_bytes_ += cost_bytes;
  // The key of a queued flow must not change.
  const bool is_queued = flow.is_linked();
  dequeue_flow(flow);
  const auto entry = volume_flow_counts_.find(flow.volume_id_);
  const bool has_other_flows = entry != volume_flow_counts_.end();
  flow.start_time_ += get_virtual_duration(
      cost_bytes, {.volume_flow_count = (has_other_flows ? entry->second.total_count : 0) + 1,
                   .volume_count = volume_flow_counts_.size() + (has_other_flows ? 0 : 1),
                   .flow_count = flow_counts_[0] + flow_counts_[1] + 1});
  if (is_queued) enqueue_flow(flow);
}

}  // namespace twinblock
