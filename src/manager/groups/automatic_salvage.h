// R9: when a group without a reachable complete replica salvages itself, and from which drives.
//
// That depends only on the stored history of the drives, and never on why one has left the group.
#pragma once

#include <optional>
#include <vector>

#include "manager/state/cluster_state.h"

namespace twinblock::manager {

// Drives that have stayed up, and together have every acknowledged write.
struct HandoverPair {
  const ReplicaAssignment* evicted = nullptr;    // It was in_sync last. It may have rejoined since.
  const ReplicaAssignment* successor = nullptr;  // A running member, so no other replica serves alone.
  std::vector<const ReplicaAssignment*> former_successors;  // They cover the epochs in between.
};
std::optional<HandoverPair> find_handover_pair(const Group& group);
bool is_handover_complete(const Group& group, const HandoverPair& pair);

// Every source of the active automatic salvage runs, and none has reported an obstacle.
bool is_automatic_salvage_running(const Group& group);
// The sources of a salvage that loses no block. The first has the least to copy. Empty if there are none, or
// if the active salvage has them. Without `now`, it ignores the links that are reported as cut.
std::vector<const ReplicaAssignment*> find_automatic_salvage_sources(const Group& group,
                                                                     TimePoint now = TimePoint::max());

}  // namespace twinblock::manager
