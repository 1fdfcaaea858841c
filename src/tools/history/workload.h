// The random workload of `twinblock history record` and of the simulator.
#pragma once

#include "io/synchronization.h"
#include "tools/history/recorded_attachment.h"

namespace twinblock::history {

// Relative weights.
struct OperationMix {
  uint32_t read = 35;
  uint32_t write = 35;
  uint32_t sector_write = 15;
  uint32_t discard = 5;
  uint32_t compare_and_write = 10;  // Preceded by a read.
  // Off by default: with dozens of concurrent requests on one block, it can leave the checker undecided. Use
  // it at low concurrency. See journal/decisions/history-checker.md.
  uint32_t sector_discard = 0;

  uint64_t get_total_weight() const {
    return uint64_t{read} + write + sector_write + discard + compare_and_write + sector_discard;
  }
};

struct WorkloadOptions {
  OperationMix mix;
  uint64_t block_count = 1024;  // The working set starts at block 0, and is cut to the size of the volume.
  uint64_t hot_block_count = 8;
  double hot_fraction = 0.5;
  uint64_t max_request_block_count = 4;  // One request in eight covers several blocks.
  bool has_partial_blocks = true;        // False rounds each request up to whole blocks.
  uint32_t queue_depth = 2;
  double requests_per_second = 0;  // 0 is unlimited.
};

// Ends the workloads that wait on it.
class StopSignal {
 public:
  explicit StopSignal(Environment& environment) : environment_(environment), waiters_(environment) {}

  void request_stop() {
    is_requested_ = true;
    waiters_.notify_all();
  }
  bool is_requested() const { return is_requested_; }
  // Returns at the deadline, or earlier on a stop request.
  Task<> wait_until(TimePoint deadline) {
    if (!is_requested_) co_await waiters_.wait(deadline);
  }
  Environment& get_environment() const { return environment_; }

 private:
  Environment& environment_;
  WaitQueue waiters_;
  bool is_requested_ = false;
};

// Runs until the stop request or a fence, and returns when all of its requests have completed.
Task<> run_workload(RecordedAttachment& attachment, const WorkloadOptions& options, StopSignal& stop);

// Reads each block of the working set once. Returns the first error; only a timeout ends the pass early.
Task<Status> read_working_set(RecordedAttachment& attachment, const WorkloadOptions& options);

}  // namespace twinblock::history
