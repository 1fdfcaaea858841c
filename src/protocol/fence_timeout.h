// F2: the silence or pause after which a shared attachment of a volume is fenced.
#pragma once

#include "base/status.h"
#include "base/time.h"
#include "protocol/topology.pb.h"

namespace twinblock {

constexpr Duration kDefaultFenceTimeout = 8s;
constexpr Duration kMaxFenceTimeout = 1h;

inline Duration get_fence_timeout(const pb::VolumeRecord& volume) {
  return volume.fence_timeout_seconds() == 0 ? kDefaultFenceTimeout : volume.fence_timeout_seconds() * 1s;
}

inline Status validate_fence_timeout(int64_t timeout_seconds) {
  if (timeout_seconds >= kDefaultFenceTimeout / 1s && timeout_seconds <= kMaxFenceTimeout / 1s) return {};
  return make_error(ErrorCode::kInvalidArgument, "the fence timeout must be from {} to {} seconds, not {}",
                    kDefaultFenceTimeout / 1s, kMaxFenceTimeout / 1s, timeout_seconds);
}

}  // namespace twinblock
