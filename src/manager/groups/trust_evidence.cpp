#include "manager/groups/trust_evidence.h"

#include <algorithm>

#include "base/check.h"
#include "io/commit_counters.h"
#include "manager/health/drive_witnesses.h"

namespace twinblock::manager {
namespace {

WitnessResult compare_with_witness(const Drive& drive, uint64_t incarnation) {
  if (is_witnessed(drive, incarnation)) return WitnessResult::kProof;
  // A full history may have dropped the incarnation. The registrations until then have compared its witness.
  const bool is_history_full = drive.history.starts_size() >= kMaxWitnessedIncarnationCount;
  return (has_final_witness(drive, incarnation) && !is_history_full) ||
                 count_missing_commits(drive, incarnation) > 0
             ? WitnessResult::kContradiction
             : WitnessResult::kInconclusive;
}

ReplicaEvidence::HardwareChange find_hardware_change(const ReplicaAssignment& member, uint64_t incarnation) {
  using enum ReplicaEvidence::HardwareChange;
  const Drive& drive = *member.drive;
  if (has_changed_since(drive, drive.history.host(), incarnation)) return kRemote;
  if (!has_changed_since(drive, drive.history.medium(), incarnation)) return kNone;
  return drive.target->get_name() == member.replica->target_name() ? kLocal : kRemote;
}

ReplicaEvidence::Damage find_damage(const ReplicaAssignment& member) {
  using enum ReplicaEvidence::Damage;
  if (member.stored->is_damaged()) return kReported;
  return member.replica->has_damaged_map() && !member.stored->is_copy_complete() ? kUnmerged : kNone;
}

ReplicaEvidence::Role get_role(const pb::Replica& replica) {
  using enum ReplicaEvidence::Role;
  if (replica.is_former()) return kFormer;
  return is_in_sync(replica) ? kInSync : kSyncing;
}

TrustEvidence::EpochKind get_epoch_kind(const Group& group) {
  using enum TrustEvidence::EpochKind;
  if (group.get_active().phase() == pb::GROUP_PHASE_SALVAGING) return kSalvage;
  return group.is_served_alone() ? kServedAlone : kMirrored;
}

bool is_contradicted_by_node(const ReplicaAssignment& member, uint64_t incarnation) {
  const pb::CommitWitness& witness = member.stored->node_witness();
  if (witness.commit_sequence() == 0 || witness.incarnation() != incarnation) return false;
  // Restarts during the wait raise the sequence, and push the incarnation out of the history.
  return !is_in_history(*member.drive, incarnation) ||
         get_retained_sequence(member.drive->history, incarnation) < witness.commit_sequence();
}

}  // namespace

uint64_t get_serving_incarnation(const Group& group, const ReplicaAssignment& assignment) {
  TWINBLOCK_CHECK(assignment.replica != nullptr);
  const bool is_unmerged =
      group.get_active().phase() == pb::GROUP_PHASE_MERGING && !assignment.stored->is_copy_complete();
  return is_unmerged ? assignment.stored->serving_incarnation() : assignment.replica->incarnation();
}

CommitEvidence collect_commit_evidence(const ReplicaAssignment& assignment, uint64_t incarnation) {
  return {.witness = compare_with_witness(*assignment.drive, incarnation),
          .is_confirmed = is_confirmed(*assignment.drive, incarnation),
          .may_lack_last_commit = assignment.stored->may_lack_last_commit()};
}

TrustEvidence collect_trust_evidence(const Group& group) {
  TrustEvidence evidence{.epoch_kind = get_epoch_kind(group),
                         .may_serve_elsewhere = group.may_serve_elsewhere,
                         .requires_reboot_confirmation = group.requires_reboot_confirmation,
                         .do_nodes_contradict_all_replicas = true,
                         .is_resend_source_absent = !group.absent_resend_sources.empty()};
  boost::container::small_vector<const Target*, 4> source_targets;
  for (const ReplicaAssignment& member : group.assignments) {
    if (member.replica == nullptr) continue;
    const uint64_t incarnation = get_serving_incarnation(group, member);
    const ReplicaEvidence& replica = evidence.replicas.emplace_back(
        ReplicaEvidence{.role = get_role(*member.replica),
                        .is_eligible = group.is_eligible(member),
                        .is_merge_source = member.is_merge_source(),
                        .is_reachable = member.drive->is_reachable(),
                        .damage = find_damage(member),
                        .hardware_change = find_hardware_change(member, incarnation),
                        .commits = collect_commit_evidence(member, incarnation)});
    evidence.do_nodes_contradict_all_replicas &= is_contradicted_by_node(member, incarnation);
    if (!replica.is_merge_source || !replica.is_reachable) continue;
    evidence.do_sources_share_target |= std::ranges::count(source_targets, member.drive->target) > 0;
    source_targets.push_back(member.drive->target);
  }
  return evidence;
}

}  // namespace twinblock::manager
