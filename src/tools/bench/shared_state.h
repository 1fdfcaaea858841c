// The memory that the coordinating process shares with its forked workers.
#pragma once

#include <sys/mman.h>

#include <array>
#include <atomic>
#include <cmath>
#include <span>

#include "base/latency_histogram.h"
#include "tools/bench/data_pattern.h"
#include "tools/bench/workload_plan.h"

namespace twinblock::bench {

// Zeroed elements, backed by memory on first use.
template <typename Element>
class SharedArray : public std::span<Element> {
 public:
  explicit SharedArray(size_t count) : std::span<Element>(map_elements(count), count) {}
  SharedArray(const SharedArray&) = delete;
  SharedArray& operator=(const SharedArray&) = delete;
  ~SharedArray() { munmap(this->data(), this->size_bytes()); }

 private:
  static Element* map_elements(size_t count) {
    void* const address = mmap(nullptr, count * sizeof(Element), PROT_READ | PROT_WRITE,
                               MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    TWINBLOCK_CHECK(address != MAP_FAILED);
    return static_cast<Element*>(address);
  }
};

// In order. Every worker completes a phase before any starts the next.
enum class Phase : uint8_t { kNone, kAttach, kPrefill, kConnect, kRun, kVerify, kDiscard, kDetach };

struct alignas(64) WorkerState {
  std::atomic<Phase> requested_phase;
  std::atomic<Phase> completed_phase;
  TimePoint start_time;  // Of the measurement, after the warm-up.
  TimePoint last_completion_time;
  std::array<char, 512> first_error;
  uint64_t error_count;
  uint64_t wrong_block_count;
  uint64_t verified_bytes;
  Duration discard_time;
  LatencyHistogram read_latencies;
  LatencyHistogram shared_volume_latencies;
};

struct VolumeMeasurements {
  std::atomic<bool> is_locked;
  LatencyHistogram latencies;
};

struct SharedState {
  SharedState(const WorkloadPlan& plan, size_t worker_count)
      : interval_count(static_cast<size_t>(
            std::max(1.0, std::ceil(plan.options.seconds / plan.options.interval_seconds - 1e-6)))),
        workers(worker_count),
        intervals(worker_count * interval_count),
        volumes(plan.volumes.size()),
        node_operation_counts(plan.options.node_count),
        blocks(plan.volumes.size() * plan.get_volume_block_count()) {}

  size_t interval_count;
  SharedArray<WorkerState> workers;
  SharedArray<LatencyHistogram> intervals;  // By worker, then by interval.
  SharedArray<VolumeMeasurements> volumes;
  SharedArray<uint64_t> node_operation_counts;
  SharedArray<BlockHistory> blocks;  // By volume, then by block.
};

inline Duration convert_seconds(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}
inline double count_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

}  // namespace twinblock::bench
