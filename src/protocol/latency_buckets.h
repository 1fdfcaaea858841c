#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>

#include "base/time.h"

namespace twinblock {

// The histogram of VolumeLoad: 8 buckets for each doubling, from 4 us to 68 s. It is a ninth of the size of a
// LatencyHistogram, because every attachment has one.
constexpr size_t kLatencyBucketCount = 176;

inline size_t get_latency_bucket(Duration latency) {
  const uint64_t units = static_cast<uint64_t>(std::max<int64_t>(latency.count(), 0)) >> 12;
  const int shift = std::max(0, static_cast<int>(std::bit_width(units)) - 4);
  return std::min<size_t>((static_cast<size_t>(shift) << 3) + (units >> shift), kLatencyBucketCount - 1);
}

inline Duration get_latency_bucket_end(size_t index) {
  const size_t shift = std::max<size_t>(index >> 3, 1) - 1;
  return Duration((index - (shift << 3) + 1) << shift << 12);
}

}  // namespace twinblock
