#include "manager/groups/salvage_plan.h"

#include <algorithm>

#include "manager/groups/automatic_salvage.h"
#include "manager/groups/map_repair.h"
#include "manager/groups/replica_trust.h"
#include "manager/groups/salvage_sources.h"
#include "manager/health/drive_witnesses.h"
#include "protocol/block_run.h"
#include "protocol/salvage_record.h"

namespace twinblock::manager {
namespace {

constexpr uint64_t kMinSalvageSpaceBytes = uint64_t{kMaxDataBlockCount} * kBlockSize;

void add_salvage_source(EpochDraft& draft, const ReplicaAssignment& assignment) {
  if (!assignment.drive->is_reachable() ||
      (std::ssize(draft.members) >= kMaxReplicaCount && !may_prove_blocks(assignment)))
    return;
  pb::Replica* replica = draft.add_replica(*assignment.drive, pb::REPLICA_STATE_IN_SYNC);
  if (replica == nullptr) return;
  *replica->mutable_salvage_source() = describe_salvage_source(draft.group, assignment, draft.record.epoch());
  // An earlier incarnation has received the writes, so a witness of a later one proves nothing.
  const uint64_t complete_incarnation = assignment.stored->complete_incarnation();
  replica->set_witnessed_incarnation(is_complete_former_replica(draft.group, assignment) &&
                                             is_witnessed(*assignment.drive, complete_incarnation)
                                         ? complete_incarnation
                                         : 0);
  const bool continues_repair = is_map_repair(draft.group.get_active()) && assignment.replica != nullptr &&
                                assignment.replica->has_damaged_map();
  replica->set_has_damaged_map(draft.record.is_automatic_salvage() &&
                               (continues_repair || &assignment == find_damaged_last_copy(draft.group)));
  replica->set_is_unproven(replica->has_damaged_map() ? may_have_outdated_pages(draft.group, assignment)
                                                      : is_unproven_former_replica(draft.group, assignment));
}

}  // namespace

bool can_continue_salvage(const EpochDraft& draft) {
  return draft.group.get_active().phase() == pb::GROUP_PHASE_SALVAGING &&
         std::ranges::all_of(draft.current_assignments, [](const ReplicaAssignment* assignment) {
           return assignment->drive->is_reachable() &&
                  !(assignment->replica->has_damaged_map() && assignment->has_lost_commits());
         });
}

void plan_salvage(EpochDraft& draft) {
  draft.record.set_phase(pb::GROUP_PHASE_SALVAGING);
  draft.record.set_is_automatic_salvage(draft.group.get_active().is_automatic_salvage() &&

                                        !(draft.group.is_salvage_requested && may_salvage(draft.group)));
  if (!draft.record.is_automatic_salvage()) draft.record.set_last_salvage_epoch(draft.record.epoch());
  for (const ReplicaAssignment* assignment : draft.current_assignments)
    add_salvage_source(draft, *assignment);
  if (draft.group.is_salvage_requested && may_salvage(draft.group)) {
    for (const ReplicaAssignment* assignment : rank_salvage_sources(draft.group))
      add_salvage_source(draft, *assignment);
  }
  // The destination of an automatic salvage lacks only the latest writes, which may fit on a nearly full
  // drive. In a map repair, only that replica may mark the blocks that no source has.
  if (draft.record.is_automatic_salvage() && !draft.group.is_out_of_space(*draft.current_assignments.front()))
    return;
  // The first replica stores the result. If nothing is left, a blank one marks every block as lost, which
  // makes the volume writable again.
  const auto has_space = [](const Drive* drive) { return has_physical_space(*drive, kMinSalvageSpaceBytes); };
  if (std::ranges::none_of(draft.members, has_space)) {
    Drive* drive = draft.placement.choose_replacement(draft.group, draft.members, kMinSalvageSpaceBytes);
    if (drive != nullptr && (draft.members.empty() || has_space(drive))) {
      draft.add_replica(*drive, pb::REPLICA_STATE_IN_SYNC);
    }
  }
  if (const auto destination = std::ranges::find_if(draft.members, has_space);
      destination != draft.members.end())
    draft.record.mutable_replicas()->SwapElements(0, static_cast<int>(destination - draft.members.begin()));
}

void plan_automatic_salvage(EpochDraft& draft) {
  draft.record.set_phase(pb::GROUP_PHASE_SALVAGING);
  draft.record.set_is_automatic_salvage(true);
  for (const ReplicaAssignment* source : find_automatic_salvage_sources(draft.group, draft.state.get_time()))
    add_salvage_source(draft, *source);
}

}  // namespace twinblock::manager
