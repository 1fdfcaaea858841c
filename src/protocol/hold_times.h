// The times of S7 and S8. No safety property depends on them.
#pragma once

#include "base/time.h"

namespace twinblock {

// The time D, in which all nodes must confirm a hold. It doubles after each attempt that lacked time.
constexpr Duration kMinDrainTimeout = 250ms;
constexpr Duration kMaxDrainTimeout = 2s;
// A node accepts the release until D plus this time, counted from its receipt of the hold.
constexpr Duration kReleaseWindow = 500ms;
// Without a release, it resumes at D plus this time. The released nodes have switched the replicas by then.
constexpr Duration kHoldExpiryDelay = 1500ms;

}  // namespace twinblock
