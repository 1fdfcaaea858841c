#pragma once

#include <utility>

#include "base/latency_histogram.h"

namespace twinblock {

struct IoMetrics {
  LatencyHistogram latency;
  uint64_t transferred_bytes = 0;
  uint64_t error_count = 0;
  TimePoint last_small_io_time = TimePoint::min();  // Of its completion.

  void move_counts_to(IoMetrics& total) {
    total.latency.merge(std::exchange(latency, {}));
    total.transferred_bytes += std::exchange(transferred_bytes, 0);
    total.error_count += std::exchange(error_count, 0);
  }
};

}  // namespace twinblock
