#include "client/control/load_meter.h"

#include <numeric>
#include <utility>

namespace twinblock {

void LoadMeter::record_stall_end() {
  if (tick_completion_count_ > 0 && std::exchange(is_stalled_, false))
    add_samples(max_latency_, get_stall_weight());
}

void LoadMeter::run_tick(TimePoint now, bool has_outstanding_io) {
  record_stall_end();
  is_stalled_ = has_outstanding_io && tick_completion_count_ == 0 && wait_start_time_;
  if (is_stalled_ && wait_start_time_) return add_samples(now - *wait_start_time_, get_stall_weight());
  recent_completion_counts_ = {std::exchange(tick_completion_count_, 0), recent_completion_counts_[0]};
  wait_start_time_ = has_outstanding_io ? std::optional(now) : std::nullopt;
}

void LoadMeter::move_counts_to(LoadMeter& total) {
  const auto move_counts = [](auto& counts, auto& totals) {
    for (size_t index = 0; index < counts.size(); ++index) totals[index] += std::exchange(counts[index], 0);
  };
  move_counts(request_counts_, total.request_counts_);
  move_counts(byte_counts_, total.byte_counts_);
  move_counts(bucket_counts_, total.bucket_counts_);
  total.max_latency_ = std::max(total.max_latency_, std::exchange(max_latency_, {}));
  if (error_count_ > 0) total.last_error_ = last_error_;
  total.error_count_ += std::exchange(error_count_, 0);
}

void LoadMeter::add_to_report(AttachmentId attachment_id, VolumeId volume_id, pb::PeerReport& report) {
  if (error_count_ > 0) {
    pb::IoFailure& failure = *report.add_io_failures();
    failure.set_volume_id(to_integer(volume_id));
    failure.set_error_count(std::exchange(error_count_, 0));
    failure.set_error_code(to_integer(last_error_.get_code()));
    failure.set_error_message(std::string(last_error_.get_message()));
  }
  record_stall_end();
  const auto is_used = [](uint32_t count) { return count != 0; };
  auto* const first = std::ranges::find_if(bucket_counts_, is_used);
  if (first == bucket_counts_.end()) return;
  auto* const end = std::find_if(bucket_counts_.rbegin(), bucket_counts_.rend(), is_used).base();
  pb::VolumeLoad& load = *report.add_volume_loads();
  load.set_attachment_id(to_integer(attachment_id));
  load.set_read_count(std::exchange(request_counts_[0], 0));
  load.set_write_count(std::exchange(request_counts_[1], 0));
  load.set_read_bytes(std::exchange(byte_counts_[0], 0));
  load.set_written_bytes(std::exchange(byte_counts_[1], 0));
  load.set_max_latency_us(std::exchange(max_latency_, {}) / 1us);
  // With few samples over a wide range, most counts would be zero.
  auto* const first_counted = std::accumulate(first, end, int64_t{2}) < end - first ? end - 1 : first;
  for (const auto* count = first; count != first_counted; ++count)
    load.mutable_lower_latency_buckets()->append(*count, static_cast<char>(count - bucket_counts_.begin()));
  load.set_first_latency_bucket(first_counted - bucket_counts_.begin());
  load.mutable_latency_counts()->Add(first_counted, end);
  std::fill(first, end, 0);
}

}  // namespace twinblock
