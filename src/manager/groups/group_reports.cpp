// The events of a GroupReconciler: it records what a shard reports about its replicas, and wakes their
// groups.
#include <algorithm>

#include "base/simulation_hooks.h"
#include "manager/groups/assignment_history.h"
#include "manager/groups/damaged_sources.h"
#include "manager/groups/fence_history.h"
#include "manager/groups/group_reconciler.h"
#include "manager/groups/handover.h"
#include "manager/groups/late_writes.h"
#include "manager/groups/lost_blocks.h"
#include "manager/groups/refused_writes.h"
#include "manager/groups/salvage_sources.h"
#include "manager/groups/unreadable_blocks.h"
#include "protocol/group_record.h"
#include "protocol/salvage_record.h"

namespace twinblock::manager {
namespace {

// A message without a UUID concerns all drives of its shard.
bool concerns_drive(const std::string& drive_uuid, const ReplicaAssignment& assignment) {
  return drive_uuid.empty() || drive_uuid == assignment.drive->get_uuid();
}

// A replica reports damage until it receives an activation that resynchronizes it.
bool is_resynchronization_in_flight(const Group& group, const ReplicaAssignment& assignment) {
  return assignment.progress.activation_sent == group.get_active_epoch() &&
         assignment.progress.activation_confirmed != group.get_active_epoch() &&
         (assignment.replica->join_epoch() == group.get_active().epoch() ||
          group.count_running_copies() <= 1);
}

void record_lost_ranges(ClusterState& state, Group& group, const pb::CopyComplete& completion) {
  group.lost_ranges.assign(completion.lost_ranges().begin(), completion.lost_ranges().end());
  auto& volume_ids = state.edit_group(group).volume_ids_with_lost_blocks;
  for (const uint64_t id : std::exchange(volume_ids, {})) {
    if (group.volumes.contains(VolumeId{id})) volume_ids.insert(id);
  }
  for (const pb::LostRange& range : group.lost_ranges) volume_ids.insert(range.volume_id());
  for (const std::string& uuid : completion.damaged_source_uuids()) {
    if (ReplicaAssignment* source = group.find_assignment(uuid))
      state.edit_assignment(group, *source).set_has_missed_salvage(true);
  }
}

void add_hidden_writes(const pb::ReplicaWrites& writes, Group& group, const ReplicaAssignment& source) {
  if (!group.pending || group.pending->epoch() != writes.replica().epoch() ||
      !concerns_drive(writes.replica().drive_uuid(), source))
    return;
  for (pb::Replica& replica : *group.pending->mutable_replicas()) {
    if (replica.drive_uuid() == source.drive->get_uuid())
      *replica.mutable_salvage_source()->mutable_hidden_writes()->mutable_ranges() = writes.ranges();
  }
}

}  // namespace

void GroupReconciler::visit_assignments(const Shard& shard, uint32_t group_id,
                                        const std::function<void(Group&, ReplicaAssignment&)>& visit) {
  Group* group = state_.find_group(group_id);
  if (group == nullptr) return;
  for (ReplicaAssignment& assignment : group->assignments) {
    if (assignment.drive->shard == &shard) visit(*group, assignment);
  }
}

void GroupReconciler::handle_update_result(const Shard& shard, const pb::TargetUpdateResult& result) {
  const auto confirm_epoch = [&](const pb::GroupEpoch& entry, Epoch AssignmentProgress::* field) {
    visit_assignments(shard, entry.group_id(), [&](Group& group, ReplicaAssignment& assignment) {
      if (!concerns_drive(entry.drive_uuid(), assignment)) return;
      assignment.progress.*field = std::max(assignment.progress.*field, Epoch{entry.epoch()});
      assignment.drive->last_confirmation_time = state_.get_time();
      state_.wake_group(group);
    });
  };
  for (const pb::UnmirroredWrites& writes : result.unmirrored_writes()) {
    visit_assignments(shard, writes.group_id(), [&](Group& group, ReplicaAssignment& /*assignment*/) {
      if (!group.pending || group.pending->epoch() != writes.epoch()) return;
      add_unmirrored_writes(state_.edit_group(group).unmirrored_writes, writes);
    });
  }
  for (const pb::ReplicaWrites& writes : result.hidden_writes()) {
    visit_assignments(shard, writes.replica().group_id(),
                      std::bind_front(add_hidden_writes, std::cref(writes)));
  }
  for (const pb::ReplicaWrites& writes : result.mirrored_writes()) {
    visit_assignments(shard, writes.replica().group_id(), [&](Group& group, ReplicaAssignment& assignment) {
      if (are_mirrored_writes_current(group, assignment))
        add_mirrored_writes(state_.edit_group(group).mirrored_writes, writes.ranges());
    });
  }
  for (const pb::ReceivedVersions& report : result.received_versions()) {
    visit_assignments(shard, report.replica().group_id(), [&](Group& group, ReplicaAssignment& assignment) {
      assignment.progress.received_versions = std::make_shared<pb::ReceivedVersions>(report);
      if (report.fenced_volume_id() != 0) add_fence_reports(state_, group, report.fenced_volume_id());
    });
  }
  handle_handover_results(state_, outbox_, shard, result);
  handle_comparison_results(state_, outbox_, shard, result);
  for (const pb::GroupEpoch& entry : result.installs())
    confirm_epoch(entry, &AssignmentProgress::install_confirmed);
  for (const pb::GroupEpoch& entry : result.activations()) {
    confirm_epoch(entry, &AssignmentProgress::activation_confirmed);
  }
}

void GroupReconciler::handle_heartbeat(const Shard& shard, const pb::ShardHeartbeat& heartbeat) {
  wake_groups_with_unreadable_blocks(state_, shard, heartbeat);
  for (const pb::CopyProgress& copy : heartbeat.copies()) {
    visit_assignments(shard, copy.group_id(), [&](Group& group, ReplicaAssignment& assignment) {
      // Each report wakes the group, because a salvage can move to any drive that has gained space.
      if (copy.out_of_space_epoch() != 0 || group.is_out_of_space(assignment)) state_.wake_group(group);
      if (copy.unprovable_epoch() != assignment.copy.unprovable_epoch()) state_.wake_group(group);
      assignment.copy = copy;
      // A report concerns all drives of its shard, but only a member copies.
      assignment.has_run_out_of_space |=
          assignment.replica != nullptr && copy.out_of_space_epoch() == group.get_active().epoch();
    });
  }
  for (const pb::CopyComplete& completion : heartbeat.completed_copies()) {
    visit_assignments(shard, completion.group_id(), [&](Group& group, ReplicaAssignment& assignment) {
      if (completion.epoch() != group.get_active().epoch() || !assignment.is_running() ||
          assignment.stored->is_copy_complete()) {
        return;
      }
      state_.edit_assignment(group, assignment).set_is_copy_complete(true);
      state_.edit_assignment(group, assignment).set_has_unique_content(completion.has_unique_content());
      record_disproved_writes(state_, group, completion);
      state_.edit_assignment(group, assignment).set_may_lack_last_commit(false);
      if (group.get_active().phase() == pb::GROUP_PHASE_SALVAGING)
        record_lost_ranges(state_, group, completion);
      state_.wake_group(group);
    });
  }
  for (const pb::AcceptanceResult& result : heartbeat.acceptance_results()) {
    visit_assignments(shard, result.group_id(), [&](Group& group, ReplicaAssignment& assignment) {
      if (assignment.is_running()) handle_acceptance_result(state_, group, result);
    });
  }
  for (const pb::EpochRequest& request : heartbeat.epoch_requests()) {
    visit_assignments(shard, request.group_id(), [&](Group& group, ReplicaAssignment& assignment) {
      if (request.epoch() < group.get_active().epoch() || assignment.replica == nullptr ||
          !concerns_drive(request.drive_uuid(), assignment))
        return;
      if (request.is_damaged() && is_resynchronization_in_flight(group, assignment)) return;
      if (request.is_damaged() ? assignment.stored->is_damaged() : group.needs_epoch()) return;
      if (!request.refused_write_holder_uuids().empty())
        return handle_refused_writes(state_, group, assignment, request);
      if (request.is_damaged()) {
        mark_coverage("manager_damaged_replica");
        state_.edit_assignment(group, assignment).set_is_damaged(true);
        if (!is_in_sync(*assignment.replica))
          state_.edit_assignment(group, assignment).set_is_copy_complete(false);
      } else if (request.is_rejoin_requested()) {
        mark_coverage("manager_requested_rejoin");
        state_.edit_assignment(group, assignment).set_is_rejoin_due(true);
        if (!is_in_sync(*assignment.replica))
          state_.edit_assignment(group, assignment).set_is_copy_complete(false);
      }
      group.is_epoch_requested = true;
      state_.wake_group(group);
    });
  }
}

}  // namespace twinblock::manager
