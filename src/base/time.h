#pragma once

#include <chrono>

namespace twinblock {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;
// Monotonic and local to one Environment. Safety never depends on it (G6).
using TimePoint = std::chrono::steady_clock::time_point;

constexpr TimePoint kNoDeadline = TimePoint::max();

}  // namespace twinblock
