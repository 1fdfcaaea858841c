// The status texts for partial partitions and evictions.
#pragma once

#include "manager/state/cluster_state.h"

namespace twinblock::manager {

// The nodes that cannot reach the running target, and the targets that it cannot reach.
std::vector<pb::Problem> list_link_problems(const Target& target, TimePoint now);
const char* describe_eviction_cause(pb::EvictionCause cause);

}  // namespace twinblock::manager
