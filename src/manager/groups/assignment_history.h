// R5. What the epoch changes of a group record for a later salvage.
#pragma once

#include "manager/state/cluster_state.h"

namespace twinblock::manager {

// Updates what salvage may assume about an assignment when `next` replaces the active record.
void update_history(const Group& group, const pb::GroupRecord& next, const ReplicaAssignment& assignment,
                    FeatureLevel feature_level, pb::StoredAssignment& stored);
// R5: the former replicas miss no acknowledged write in an epoch with one replica, but they may lack these.
void add_unmirrored_writes(std::vector<pb::VersionedRange>& ranges, const pb::UnmirroredWrites& writes);

}  // namespace twinblock::manager
