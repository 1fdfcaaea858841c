#include "manager/groups/merge_plan.h"

#include <algorithm>

#include "base/simulation_hooks.h"
#include "manager/groups/fence_history.h"
#include "manager/groups/merge_sources.h"
#include "manager/groups/replica_trust.h"
#include "manager/health/drive_witnesses.h"
#include "manager/metadata/target_list.h"

namespace twinblock::manager {
namespace {

constexpr int kMaxRecentMergeSourceCount = 32;

// C5: a source may leave the group before a client has asked it for its commit sequence.
void add_merge_source(EpochDraft& draft, const ReplicaAssignment& assignment) {
  auto& sources = *draft.record.mutable_recent_merge_sources();
  const uint64_t incarnation = get_serving_incarnation(draft.group, assignment);
  const uint32_t drive_checksum = compute_drive_checksum(assignment.drive->get_uuid());
  // A repeated merge inherits the damage of the interrupted one. The damage of a completed merge keeps its
  // own entry, because it concerns only clients that have accepted no later epoch.
  const auto previous = std::find_if(sources.rbegin(), sources.rend(), [&](const pb::MergeSource& source) {
    return source.drive_checksum() == drive_checksum && source.incarnation() == incarnation;
  });
  const bool is_first_attempt = draft.group.get_active().phase() == pb::GROUP_PHASE_SERVING;
  pb::MergeSource source;
  if (previous != sources.rend() && (!is_first_attempt || previous->damaged_commit_sequence() == 0)) {
    source = *previous;
    sources.erase(std::prev(previous.base()));
  }
  if (sources.size() >= kMaxRecentMergeSourceCount) remove_oldest_merge_source(draft.record);
  source.set_incarnation(incarnation);
  source.set_drive_checksum(drive_checksum);
  source.clear_absent_attachment_mask();
  source.set_merge_epoch(draft.record.epoch());
  source.set_has_current_pages(is_witnessed(*assignment.drive, incarnation));
  source.set_retained_commit_sequence(get_retained_sequence(assignment.drive->history, incarnation));
  sources.Add(std::move(source));
}

// E4: a member without a witness may have lost a write that a rolled-back one has retained, or a syncing
// one with a damaged map. An image from
// before the active epoch is no source: it has no such write, and may hold versions that were dropped
// since.
void add_partial_sources(EpochDraft& draft) {
  const auto is_witnessed_member = [&](const Drive* drive) {
    return is_witnessed(
        *drive, get_serving_incarnation(draft.group, *draft.group.find_assignment(drive->get_uuid())));
  };
  if (draft.group.get_active().phase() == pb::GROUP_PHASE_SALVAGING ||
      std::ranges::any_of(draft.members, is_witnessed_member))
    return;
  for (const ReplicaAssignment* assignment : draft.current_assignments) {
    // One that reports its damage again, as an earlier release does, must not restart the merge
    // indefinitely.
    const bool is_source =
        assignment->has_lost_commits()
            ? !assignment->stored->is_damaged()
            : assignment->is_member() && !is_in_sync(*assignment->replica) &&
                  assignment->stored->is_damaged() != assignment->replica->has_damaged_map();
    if (!is_source || assignment->lacks_install_record || !assignment->drive->is_reachable()) continue;
    pb::Replica* replica = draft.add_replica(*assignment->drive, pb::REPLICA_STATE_SYNCING);
    if (replica == nullptr) continue;
    replica->set_is_rolled_back(assignment->has_lost_commits());
    replica->set_has_damaged_map(!assignment->has_lost_commits());
    replica->set_has_unknown_tail(true);
    replica->set_is_unproven(true);
  }
}

// R11: the members may all be images from before a resent write that had already reached a former replica.
// One that has left a merge does not return to it, so that it cannot restart the merge indefinitely.
void add_former_sources(EpochDraft& draft) {
  pb::FenceHistory history = get_fence_history(draft.group);
  if (history.first_unfenced_epoch() == 0 ||
      !std::ranges::all_of(draft.record.replicas(), &pb::Replica::is_unproven))
    return;
  for (const ReplicaAssignment* assignment : draft.ranked_assignments) {
    Drive& drive = *assignment->drive;
    const bool is_source =
        assignment->replica == nullptr ? draft.group.acknowledges_writes() : assignment->replica->is_former();
    if (!is_source || assignment->stored->is_damaged() || drive.availability < Availability::kQuarantined ||
        !draft.can_add(drive))
      continue;
    pb::Replica* replica = draft.add_replica(drive, pb::REPLICA_STATE_SYNCING);
    if (replica == nullptr) continue;
    replica->set_is_former(true);
    replica->set_has_unknown_tail(true);
    replica->set_is_unproven(true);
    *draft.record.mutable_fence_history() = history;
  }
}

}  // namespace

void plan_merge(EpochDraft& draft, const std::vector<const ReplicaAssignment*>& in_sync_assignments) {
  draft.record.set_phase(pb::GROUP_PHASE_MERGING);
  const bool needs_every_source =
      std::ranges::any_of(in_sync_assignments, [&](const ReplicaAssignment* assignment) {
        return get_trust(draft.group, *assignment) == Trust::kInMerge;
      });
  // M6: a merge on a confirmation leaves an omitted member diverged, and a map repair could not use it then.
  const bool has_witness = std::ranges::any_of(in_sync_assignments, [&](const ReplicaAssignment* assignment) {
    return is_witnessed(*assignment->drive, get_serving_incarnation(draft.group, *assignment));
  });
  const auto can_merge_with = [&](const Drive& drive) {
    return !has_witness || (drive.availability >= Availability::kQuarantined && draft.can_add(drive));
  };
  for (const ReplicaAssignment* assignment : draft.current_assignments) {
    if (!assignment->is_merge_source() || !assignment->drive->is_reachable()) continue;
    if (get_trust(draft.group, *assignment) != Trust::kNone) {
      if (needs_every_source) draft.add_replica(*assignment->drive, pb::REPLICA_STATE_IN_SYNC);
    } else if (needs_every_source ||
               (is_proven(draft.group, *assignment) && can_merge_with(*assignment->drive))) {
      if (is_rule_enabled(ProtocolRule::kE4MergeSyncing))
        draft.add_replica(*assignment->drive, pb::REPLICA_STATE_SYNCING);
    }
  }
  const bool is_member_absent = draft.members.size() < draft.current_assignments.size();
  add_partial_sources(draft);
  if (draft.members.size() == 1) return draft.record.set_phase(pb::GROUP_PHASE_SERVING);
  for (pb::Replica& replica : *draft.record.mutable_replicas()) {
    if (replica.has_unknown_tail()) continue;  // A partial source.
    const ReplicaAssignment& assignment = *draft.group.find_assignment(replica.drive_uuid());
    add_merge_source(draft, assignment);
    // An unproven replica may have lost a write of which only an absent member has an intact copy.
    replica.set_has_unknown_tail(is_member_absent ? !is_proven(draft.group, assignment)
                                                  : has_unknown_tail(draft.group, assignment));
    replica.set_is_unproven(!is_proven(draft.group, assignment));
    replica.set_has_watermark(
        has_dropped_interrupted_commit(*assignment.drive, get_serving_incarnation(draft.group, assignment)));
    replica.set_has_damaged_map(assignment.stored->is_damaged() || (assignment.replica->has_damaged_map() &&
                                                                    !assignment.stored->is_copy_complete()));
  }
  add_former_sources(draft);
}

}  // namespace twinblock::manager
