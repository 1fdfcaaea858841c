#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>

#include "base/time.h"

namespace twinblock {

// Log-linear histogram from 128 ns to 68 s, with a relative error under 1/32. Trivially copyable.
class LatencyHistogram {
 public:
  void record(Duration latency) {
    latency = std::max(latency, Duration::zero());
    ++bucket_counts_[get_bucket_index(latency)];
    ++count_;
    sum_ += latency;
    maximum_ = std::max(maximum_, latency);
  }
  void merge(const LatencyHistogram& other);

  uint64_t get_count() const { return count_; }
  Duration get_sum() const { return sum_; }
  Duration get_maximum() const { return maximum_; }
  // Returns an upper bound of the quantile, for a fraction in [0, 1], or zero if there are no samples.
  Duration get_quantile(double fraction) const;
  // Counts the samples in the buckets that end at or below `limit`.
  uint64_t count_samples_below(Duration limit) const;

 private:
  static constexpr int kUnitBits = 7;
  static constexpr int kPrecisionBits = 5;
  static constexpr size_t kBucketCount = 25 << kPrecisionBits;

  static size_t get_bucket_index(Duration latency) {
    const uint64_t units = static_cast<uint64_t>(latency.count()) >> kUnitBits;
    const int shift = std::max(0, static_cast<int>(std::bit_width(units)) - kPrecisionBits - 1);
    return std::min<size_t>((static_cast<size_t>(shift) << kPrecisionBits) + (units >> shift),
                            kBucketCount - 1);
  }
  static Duration get_bucket_end(size_t index);

  std::array<uint64_t, kBucketCount> bucket_counts_{};
  uint64_t count_ = 0;
  Duration sum_{};
  Duration maximum_{};
};

}  // namespace twinblock
