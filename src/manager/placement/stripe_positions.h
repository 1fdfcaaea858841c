// A client batches its writes per shard, so a volume should use few drives however many groups it needs.
// Column `index` of each extent has the stripe position `index % width`, and the groups of one position use
// the same drives while those have space. See journal/decisions/stripe-width.md.
#pragma once

#include "manager/groups/destination_filter.h"

namespace twinblock::manager {

uint32_t get_stripe_width(const ClusterState& state, const pb::VolumeRecord& volume);

DriveList list_allocated_drives(const Group& group);
bool is_allocated_on(const Group& group, const Drive& drive);
bool is_allocated_on(const Group& group, const DriveList& drives);

// A bounded number of the group's volumes, so that a choice costs the same for any group.
std::vector<const Volume*> sample_volumes(const Group& group);

// The other groups on all of `drives` that share a stripe position of `volume` with `group`.
std::vector<Group*> list_position_groups(ClusterState& state, const Volume& volume, const Group& group,
                                         const DriveList& drives);
// `group`, and the groups that must move with it to keep the stripe widths that users have set.
std::vector<Group*> list_inseparable_groups(ClusterState& state, Group& group);
// The groups, on any drives, that share a stripe position with `group` in a volume whose width was set.
// Omits the positions that are larger than `max_position_bytes`.
std::vector<Group*> list_position_peers(ClusterState& state, const Group& group, uint64_t max_position_bytes);

}  // namespace twinblock::manager
