#pragma once

#include <cstdint>

#include "base/time.h"

namespace twinblock {

constexpr Duration kDefaultIoTimeout = 10s;
// Finite, so that a deadline needs no saturating arithmetic.
constexpr Duration kNoIoTimeout = std::chrono::years(100);
constexpr uint32_t kNoIoTimeoutMs = UINT32_MAX;

// For the C API and the daemon's messages, in which 0 selects the default.
constexpr Duration decode_io_timeout(uint32_t timeout_ms) {
  if (timeout_ms == 0) return kDefaultIoTimeout;
  return timeout_ms == kNoIoTimeoutMs ? kNoIoTimeout : timeout_ms * 1ms;
}

// G5: an IO must have failed by `io_timeout`, and timers fire late under load, so it expires 2.5% earlier.
constexpr Duration get_expiry_delay(Duration io_timeout) { return io_timeout - io_timeout / 40; }

}  // namespace twinblock
