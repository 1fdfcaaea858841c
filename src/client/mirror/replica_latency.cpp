#include "client/mirror/replica_latency.h"

#include <algorithm>

#include "base/simulation_hooks.h"
#include "protocol/slowness.h"

namespace twinblock {
namespace {

constexpr Duration kMaxAvoidanceTime = 10s;
constexpr int kMaxSlowReadCount = 7;

}  // namespace

void ReadLatency::record_read(TimePoint send_time, TimePoint now, Duration mirror_latency) {
  // The reads that one stall delays count once.
  if (send_time < avoided_until_) return;
  latency_ = std::min(now - send_time, kMaxAvoidanceTime);
  if (!is_far_slower(latency_, mirror_latency)) {
    slow_read_count_ = 0;
    return;
  }
  mark_coverage("client_slow_read");
  slow_read_count_ = std::min(slow_read_count_ + 1, kMaxSlowReadCount);
  avoided_until_ = now + std::min(latency_ * (1 << (2 * slow_read_count_)), kMaxAvoidanceTime);
}

}  // namespace twinblock
