// Counts the IO of one attachment between two reports to the manager.
//
// An application that waits for a stalled request submits no others, so a stall would be one sample among
// thousands, and no percentile would show it. For each tick without a completion, the histogram therefore
// gets as many samples as a recent tick had, with the age of the stall.
#pragma once

#include <array>
#include <optional>

#include "base/ids.h"
#include "base/status.h"
#include "protocol/latency_buckets.h"
#include "protocol/peer_report.pb.h"

namespace twinblock {

class LoadMeter {
 public:
  void record_completion(bool is_write, uint64_t size_bytes, Duration latency) {
    ++request_counts_[is_write ? 1 : 0];
    byte_counts_[is_write ? 1 : 0] += size_bytes;
    ++tick_completion_count_;
    add_samples(latency, 1);
  }
  void record_failure(const Status& error) {
    ++error_count_;
    ++tick_completion_count_;
    last_error_ = error;
  }
  void run_tick(TimePoint now, bool has_outstanding_io);
  // For the meter of a queue, which sends no report of its own.
  void move_counts_to(LoadMeter& total);
  // Starts a new interval.
  void add_to_report(AttachmentId attachment_id, VolumeId volume_id, pb::PeerReport& report);

 private:
  void add_samples(Duration latency, uint32_t sample_count) {
    bucket_counts_[get_latency_bucket(latency)] += sample_count;
    max_latency_ = std::max(max_latency_, latency);
  }
  void record_stall_end();
  uint32_t get_stall_weight() const {
    return std::max({recent_completion_counts_[0], recent_completion_counts_[1], 1U});
  }

  std::array<uint32_t, 2> request_counts_{};  // Reads and writes.
  std::array<uint64_t, 2> byte_counts_{};
  Duration max_latency_{};
  uint32_t tick_completion_count_ = 0;
  std::array<uint32_t, kLatencyBucketCount> bucket_counts_{};
  std::array<uint32_t, 2> recent_completion_counts_{};
  std::optional<TimePoint> wait_start_time_;  // The tick since which IO is outstanding without a completion.
  bool is_stalled_ = false;
  uint64_t error_count_ = 0;
  Status last_error_;
};

}  // namespace twinblock
