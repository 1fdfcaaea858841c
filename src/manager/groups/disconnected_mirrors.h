// What a group does about replicas whose targets cannot reach each other. Fences and repairs need every pair.
#pragma once

#include <optional>
#include <span>

#include "manager/groups/placement.h"

namespace twinblock::manager {

struct MirrorExchange {
  const ReplicaAssignment* leaving = nullptr;
  Drive* replacement = nullptr;  // Null if two complete copies remain.
};

// `members` are the running, complete replicas. One of the last two leaves only if probes show that the other
// reaches the replacement, so the only complete copy is never on the isolated end.
std::optional<MirrorExchange> plan_mirror_exchange(const Group& group,
                                                   std::span<const ReplicaAssignment* const> members,
                                                   Placement& placement, TimePoint now);

// R8. Removes the `members` that are cut from `former`, if probes show that it reaches all others and one
// remains. Returns whether it has removed any.
bool remove_members_cut_from(const ReplicaAssignment& former, std::vector<const ReplicaAssignment*>& members,
                             TimePoint now);

// Whether the target of `drive` is cut from a running in_sync replica on another target.
bool is_cut_from_source(const Group& group, const Drive& drive, TimePoint now);

// Whether every other complete replica is cut from `drive`, and has passed no probe with a further target.
bool may_mirrors_be_isolated(const Group& group, const Drive& drive);

// Whether this syncing replica has received every write since a complete replica left. A salvage needs both
// if the in_sync replica is lost.
bool continues_former_replica(const Group& group, const ReplicaAssignment& assignment);

}  // namespace twinblock::manager
