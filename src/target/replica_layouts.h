// M6. A drive stores one descriptor of a volume, but can hold replicas of several histories. The descriptor
// therefore lists each replica that lacks the volume, or that has extents which the descriptor lacks. It also
// keeps the last descriptor of each replica that has not served the current one.
#pragma once

#include <optional>

#include "base/ids.h"
#include "protocol/topology.pb.h"

namespace twinblock {

class TargetDrive;
class VolumeTable;

// Returns `descriptor` with the replica_layouts and replica_descriptors of `drive`, on which it replaces
// `stored`. The members of its groups have it only if it `is_in_force` on the shard.
pb::VolumeState add_replica_layouts(pb::VolumeState descriptor, const std::optional<pb::VolumeState>& stored,
                                    const TargetDrive& drive, bool is_in_force);
// Records in `stored` that the new replica of `group_id` lacks the volume.
void exclude_replica(pb::VolumeState& stored, GroupId group_id, const TargetDrive& drive);
// Whether the replica of `group` on `drive` counts as a holder of an unknown volume that its copy skips.
bool holds_unknown_volume(const pb::GroupRecord& group, const TargetDrive& drive, const VolumeTable& volumes);
bool have_same_replica_layouts(const pb::VolumeState& left, const pb::VolumeState& right);

}  // namespace twinblock
