#include "manager/groups/local_move.h"

#include "manager/groups/lost_blocks.h"
#include "manager/groups/omitted_data.h"
#include "manager/groups/unreadable_blocks.h"

namespace twinblock::manager {

bool may_move_locally(const ClusterState& state, const Group& group, const Drive& source) {
  const ReplicaAssignment* assignment = group.find_assignment(source.get_uuid());
  // A dry run moves a group without adding an assignment.
  const bool has_unique_blocks = assignment != nullptr && may_hold_lost_versions(group, *assignment);
  // R9: an earlier release cannot hand over between two drives of one shard.
  if (source.shard == nullptr || source.shard->supported_feature_level < FeatureLevel::kLevel3) return false;
  // The source leaves before the copy, so its mirrors need every block. Its own omissions do not matter.
  const bool is_mirror_incomplete =
      std::ranges::any_of(group.assignments, [&](const ReplicaAssignment& other) {
        return other.drive != &source && has_omitted_data(group, other);
      });
  return std::ssize(state.targets) <= group.get_copy_count() && !has_unique_blocks &&
         !has_unreadable_blocks(group) && !is_mirror_incomplete &&
         std::ranges::all_of(group.allocations,
                             [](const auto& allocation) { return allocation.drive->is_placeable(); });
}

bool is_moving_locally(const Group& group, const Drive& source) {
  return std::ranges::any_of(group.allocations, [&](const Group::DriveAllocation& allocation) {
    return allocation.is_copying && allocation.drive != &source && allocation.drive->target == source.target;
  });
}

}  // namespace twinblock::manager
