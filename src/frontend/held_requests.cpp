#include "frontend/held_requests.h"

#include "io/task_scope.h"
#include "protocol/volume_layout.h"

namespace twinblock {
namespace {

constexpr Duration kProbeInterval = 250ms;
// The driver reissues its requests together. One that it has merged with another is never found.
constexpr Duration kMaxReissueTime = 1s;
// Until then, a request may be one that its client has held since the end of the previous process.
constexpr Duration kMaxReconnectTime = 5s;

}  // namespace

Task<> HeldRequests::monitor_groups() {
  const VolumeLayout layout(attachment_.get_volume_state().volume());
  TaskScope monitors(environment_);
  for (const GroupId group_id : layout.get_group_ids()) monitors.spawn(monitor_group(group_id));
  co_await monitors.wait_for_all();
}

Task<> HeldRequests::monitor_group(GroupId group_id) {
  while (true) {
    answer_times_[group_id] = get_running_time();
    co_await sleep_for(environment_, kProbeInterval);
    co_await attachment_.wait_for_group(group_id);
  }
}

void HeldRequests::save_state(pb::ExportRecord& record) const {
  for (const auto& [group_id, time] : answer_times_)
    (*record.mutable_group_outage_ms())[to_integer(group_id)] = (get_running_time() - time) / 1ms;
  for (const auto& [range, time] : arrivals_) {
    pb::HeldRequest& request = *record.add_held_requests();
    request.set_offset_bytes(range.offset_bytes);
    request.set_size_bytes(range.size_bytes);
    request.set_wait_ms((get_running_time() - time) / 1ms);
  }
}

void HeldRequests::restore_state(pb::ExportRecord& record) {
  for (const auto& [group_id, outage_ms] : record.group_outage_ms())
    outages_[GroupId{group_id}] = outage_ms * 1ms;
  for (const pb::HeldRequest& request : record.held_requests())
    wait_times_.insert({{request.offset_bytes(), request.size_bytes()}, request.wait_ms() * 1ms});
  record.clear_group_outage_ms();
  record.clear_held_requests();
}

Duration HeldRequests::take_wait_time(const ByteRange& range) {
  if (wait_times_.empty()) return {};
  reissue_deadline_ = std::min(reissue_deadline_, environment_.get_time() + kMaxReissueTime);
  if (environment_.get_time() > reissue_deadline_) wait_times_.clear();
  const auto node = wait_times_.extract({range.offset_bytes, range.size_bytes});
  return node ? node.mapped() : Duration();
}

Duration HeldRequests::get_used_time(const ByteRange& range, Duration wait_time) const {
  Duration max_time = get_expiry_delay(attachment_.get_io_timeout()) - kMinRemainingTime;
  if (attachment_wait_start_) {
    const Duration process_age = environment_.get_time() - *attachment_wait_start_;
    if (is_planned_restart_ ? wait_time > 0s : process_age < kMaxReconnectTime) wait_time += process_age;
    // It is positive, so that one timeout covers the wait for the attachment and the IO.
    return std::max<Duration>(std::min(wait_time, max_time), 1ns);
  }
  if (wait_time <= max_time) return wait_time;
  const uint64_t first_block = range.offset_bytes / kBlockSize;
  const uint64_t block_count = (range.get_end() + kBlockSize - 1) / kBlockSize - first_block;
  const VolumeLayout layout(attachment_.get_volume_state().volume());
  for (const BlockRange& blocks : layout.locate_segment_ranges(first_block, block_count)) {
    if (const auto outage = outages_.find(blocks.segment.group_id); outage != outages_.end())
      max_time = std::max(max_time, outage->second);
  }
  return std::min(wait_time, max_time);
}

}  // namespace twinblock
