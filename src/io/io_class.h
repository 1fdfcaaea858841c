#pragma once

#include <cstddef>
#include <cstdint>

namespace twinblock {

// The rank of work in an event loop, on a drive and on a link (docs/internals/scheduler.md). The values are
// those of `io_class` in a request header.
enum class IoClass : uint8_t {
  kLatency = 0,     // Small IO, locks, tokens, settles, repairs that IO waits for, and control messages.
  kBulk = 1,        // Large IO, and what a connection sends beyond its fair share.
  kBackground = 2,  // Copy, verification, scrub, compaction and export.
};
constexpr size_t kIoClassCount = 3;

// A message with more data than this is bulk.
constexpr size_t kMaxLatencyClassBytes = 16 << 10;

}  // namespace twinblock
