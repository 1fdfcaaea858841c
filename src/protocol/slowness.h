#pragma once

#include <array>
#include <cstddef>

#include "base/time.h"

namespace twinblock {

// Nodes report, probes are averaged, and the manager decides at this interval.
constexpr Duration kLatencyWindow = 500ms;
constexpr Duration kMinSlowDelay = 1ms;

// Larger than a jumbo frame, so that a path which drops full packets drops the probe.
inline constexpr std::array<std::byte, 10 << 10> kProbePadding{};

constexpr bool is_far_slower(Duration latency, Duration peer_latency, Duration min_delay = kMinSlowDelay) {
  return latency >= 4 * peer_latency && latency >= peer_latency + min_delay;
}

}  // namespace twinblock
