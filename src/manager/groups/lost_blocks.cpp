#include "manager/groups/lost_blocks.h"

#include <algorithm>

namespace twinblock::manager {

void record_missed_salvage(ClusterState& state, Group& group, ReplicaAssignment& assignment) {
  if (assignment.installed_epoch < group.get_active().last_salvage_epoch() &&
      !assignment.stored->has_missed_salvage())
    state.edit_assignment(group, assignment).set_has_missed_salvage(true);
}

bool may_hold_lost_versions(const Group& group, const ReplicaAssignment& assignment) {
  return assignment.stored->has_missed_salvage() &&
         std::ranges::any_of(group.assignments, [&](const ReplicaAssignment& member) {
           return group.is_eligible(member) &&
                  std::ranges::count(member.drive->report.lost_blocks(), group.get_active().group_id(),
                                     &pb::UnreadableBlocks::group_id) > 0;
         });
}

void add_block_acceptance(const Group& group, pb::GroupRecord& next) {
  const auto request = group.acceptance_request.lock();
  if (request == nullptr || request->has_result() || next.phase() != pb::GROUP_PHASE_SERVING) return;
  *next.mutable_block_acceptance() = request->acceptance;
  // Nodes must not build a partial write on content that they have cached.
  next.set_last_salvage_epoch(next.epoch());
}

void handle_acceptance_result(ClusterState& state, Group& group, const pb::AcceptanceResult& result) {
  if (result.epoch() != group.get_active().epoch() || group.needs_epoch()) return;
  if (const auto request = group.acceptance_request.lock();
      request != nullptr && result.epoch() > request->previous_epoch)
    request->result = result;
  group.is_epoch_requested = true;
  state.wake_group(group);
}

}  // namespace twinblock::manager
