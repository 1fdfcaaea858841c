// A group has as many copies as the most demanding of its volumes. A change takes one epoch with the same
// replicas. The group then has a replica too few or too many, as after a failure or a move, and the planner
// treats it so.
#pragma once

#include "manager/groups/placement.h"

namespace twinblock::manager {

// The highest count that a volume of the group asks for, or 0 without volumes.
uint32_t get_requested_copy_count(const Group& group);
// Has a value if the volumes of the group ask for another count, or it is empty and has had another, and it
// is stable enough to change it.
std::optional<uint32_t> find_new_copy_count(const Group& group);

struct CopyBytes {
  uint64_t provisioned_bytes = 0;
  uint64_t used_bytes = 0;
};

// Of the copies that volumes have been granted, and that no drive is charged for before the next epoch.
CopyBytes get_pending_copy_bytes(const ClusterState& state);
// Fails unless the groups of the volume can have `copy_count` copies outside the rebuild reserve.
Status check_copy_space(const ClusterState& state, Placement& placement, const Volume& volume,
                        uint32_t copy_count);

}  // namespace twinblock::manager
