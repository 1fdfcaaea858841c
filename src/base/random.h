#pragma once

#include <cstdint>
#include <limits>

#include "base/time.h"

namespace twinblock {

// SplitMix64: fast, and identical on every platform, so that seeds replay. Not for secrets.
class Random {
 public:
  using result_type = uint64_t;

  explicit Random(uint64_t seed) : state_(seed) {}

  static constexpr uint64_t min() { return 0; }
  static constexpr uint64_t max() { return std::numeric_limits<uint64_t>::max(); }
  uint64_t operator()() {
    uint64_t value = (state_ += 0x9e3779b97f4a7c15);
    value = (value ^ value >> 30) * 0xbf58476d1ce4e5b9;
    value = (value ^ value >> 27) * 0x94d049bb133111eb;
    return value ^ value >> 31;
  }

  // Returns a value in [0, limit), or 0 if limit is 0.
  uint64_t draw_below(uint64_t limit) { return static_cast<__uint128_t>((*this)()) * limit >> 64; }
  // Returns a value in [0, 1).
  double draw_fraction() { return static_cast<double>((*this)() >> 11) * 0x1p-53; }
  // Returns a value in [duration / 2, 3 * duration / 2).
  Duration add_jitter(Duration duration) { return duration / 2 + Duration(draw_below(duration.count())); }

 private:
  uint64_t state_;
};

}  // namespace twinblock
