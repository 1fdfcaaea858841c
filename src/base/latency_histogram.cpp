#include "base/latency_histogram.h"

#include <cmath>

namespace twinblock {

void LatencyHistogram::merge(const LatencyHistogram& other) {
  for (size_t index = 0; index < kBucketCount; ++index) bucket_counts_[index] += other.bucket_counts_[index];
  count_ += other.count_;
  sum_ += other.sum_;
  maximum_ = std::max(maximum_, other.maximum_);
}

Duration LatencyHistogram::get_bucket_end(size_t index) {
  const size_t shift = std::max<size_t>(index >> kPrecisionBits, 1) - 1;
  return Duration((index - (shift << kPrecisionBits) + 1) << shift << kUnitBits);
}

Duration LatencyHistogram::get_quantile(double fraction) const {
  const auto rank = static_cast<uint64_t>(std::ceil(fraction * static_cast<double>(count_)));
  uint64_t sample_count = 0;
  for (size_t index = 0; index + 1 < kBucketCount; ++index) {
    sample_count += bucket_counts_[index];
    if (sample_count >= rank) return std::min(get_bucket_end(index), maximum_);
  }
  return maximum_;
}

uint64_t LatencyHistogram::count_samples_below(Duration limit) const {
  uint64_t sample_count = 0;
  for (size_t index = 0; index + 1 < kBucketCount && get_bucket_end(index) <= limit; ++index) {
    sample_count += bucket_counts_[index];
  }
  return sample_count;
}

}  // namespace twinblock
