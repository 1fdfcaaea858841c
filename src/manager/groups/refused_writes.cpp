#include "manager/groups/refused_writes.h"

#include <algorithm>

#include "base/simulation_hooks.h"
#include "manager/groups/omitted_data.h"
#include "manager/groups/unreadable_blocks.h"
#include "protocol/group_record.h"

namespace twinblock::manager {
namespace {

// A holder replaces its hidden blocks as soon as it serves, and a silent source is excluded sooner than this.
constexpr Duration kMaxDropDuration = 5s;

}  // namespace

bool is_dropping_refused_writes(const Group& group, TimePoint now) {
  return std::ranges::any_of(group.assignments, [&](const ReplicaAssignment& assignment) {
    const AssignmentProgress& progress = assignment.progress;
    return progress.refused_writes_reported != Epoch{} && assignment.is_running() &&
           !is_in_sync(*assignment.replica) &&
           progress.refused_writes_reported == Epoch{assignment.stored->complete_through_epoch()} &&
           now < progress.request_time + kMaxDropDuration;
  });
}

void handle_refused_writes(ClusterState& state, Group& group, ReplicaAssignment& requester,
                           const pb::EpochRequest& request) {
  requester.progress.refused_writes_reported = Epoch{request.epoch()};
  const auto is_holder = [&](const ReplicaAssignment& assignment) {
    return std::ranges::count(request.refused_write_holder_uuids(), assignment.drive->get_uuid()) > 0;
  };
  const auto is_ready = [&](const ReplicaAssignment& assignment) {
    if (assignment.replica == nullptr) return true;
    return is_holder(assignment) ? assignment.progress.refused_writes_reported == group.get_active_epoch()
                                 : assignment.is_running() && !assignment.drive->stored->is_stopping();
  };
  // The full replica becomes the only complete one, so it must have every block. An unrepaired volume counts
  // as fenced (R11).
  if (!std::ranges::all_of(group.assignments, is_ready) || !group.unrepaired_volume_ids.empty() ||
      has_omitted_data(group) || has_unreadable_blocks(group))
    return;
  mark_coverage("manager_refused_write_rejoin");
  for (ReplicaAssignment& assignment : group.assignments) {
    if (is_holder(assignment)) state.edit_assignment(group, assignment).set_is_rejoin_due(true);
  }
  group.is_epoch_requested = true;
  state.wake_group(group);
}

}  // namespace twinblock::manager
