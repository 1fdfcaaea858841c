#pragma once

#include "base/latency_histogram.h"

namespace twinblock {

struct IoMetrics {
  LatencyHistogram latency;
  uint64_t transferred_bytes = 0;
  uint64_t error_count = 0;
  TimePoint last_small_io_time = TimePoint::min();  // Of its completion.
};

}  // namespace twinblock
