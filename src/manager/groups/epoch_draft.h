// The next record of a group while plan_epoch() builds it, and the rules for adding a drive to it.
#pragma once

#include <vector>

#include "manager/groups/placement.h"

namespace twinblock::manager {

struct EpochDraft {
  // Starts with the fields that each epoch inherits, and no replica.
  EpochDraft(const Group& planned_group, ClusterState& cluster_state, Placement& drive_placement);

  bool is_target_used(const Drive& drive) const;
  // R5: a salvage has room for every source that may prove a block, and for its destination.
  bool is_record_full() const;
  // Its replica has data that a join would overwrite.
  bool is_excluded(const Drive& drive) const;
  // Does nothing if the record is full or the target is used: a drive may have been moved to its mirror's
  // target.
  pb::Replica* add_replica(Drive& drive, pb::ReplicaState replica_state);
  bool can_add(const Drive& drive) const;

  const Group& group;
  ClusterState& state;
  Placement& placement;
  std::vector<const ReplicaAssignment*> current_assignments;  // In the order of the active record.
  std::vector<const ReplicaAssignment*> ranked_assignments;   // All assignments, the most complete first.
  pb::GroupRecord record;
  DriveList members;  // The drives of record.replicas.
};

}  // namespace twinblock::manager
