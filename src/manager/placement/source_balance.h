// When a target fails, each drive supplies the bytes that it has mirrored with it, and the drive with the
// most ends the rebuild. So a drive should divide its bytes equally among the mirrors of its target. See
// journal/decisions/balanced-pairing.md.
#pragma once

#include "manager/placement/pool_capacity.h"

namespace twinblock::manager {

// With fewer mirrors a drive shares at least four groups with each, and their counts balance the bytes.
inline bool balances_sources(const Drive& drive) { return drive.target->shared_group_counts.size() > 8; }

// Whether the bytes go to a group that two drives share already, or to a further one.
enum class Pairing : uint8_t { kExisting, kNew };

// A score as in DriveRanking. It is 0 if `source`, with `added_bytes` more, would supply little more than its
// mean in a rebuild of `mirror`, and in one group.
double get_source_penalty(const ClusterState& state, const Drive& source, const Target& mirror,
                          uint64_t added_bytes, Pairing pairing);
// The sum for each of `drives` and the targets of the others.
double get_source_penalty(const ClusterState& state, std::span<const Drive* const> drives,
                          uint64_t added_bytes, Pairing pairing);

// The targets that supply the copies of lost drives. Valid until ClusterState::capacity_version changes.
class RebuildSources {
 public:
  // Whether `target` mirrors the lost drives of a target on which `group` has lost a replica.
  bool contains(const Group& group, const Target& target);

 private:
  // By the target of the lost drives. Never iterated.
  std::map<const Target*, boost::container::flat_set<const Target*>> sources_;
};

}  // namespace twinblock::manager
