#include "manager/groups/trust_decision.h"

#include "base/check.h"
#include "base/simulation_hooks.h"

namespace twinblock::manager {
namespace {

using Damage = ReplicaEvidence::Damage;
using EpochKind = TrustEvidence::EpochKind;
using HardwareChange = ReplicaEvidence::HardwareChange;
using Role = ReplicaEvidence::Role;

// E7. Its original may have received later writes, and may still answer reads.
bool may_be_clone(const ReplicaEvidence& replica) {
  return replica.hardware_change != HardwareChange::kNone &&
         replica.commits.witness != WitnessResult::kProof && !replica.commits.is_confirmed;
}

MissingProof get_missing_proof(const TrustEvidence& evidence, const ReplicaEvidence& replica) {
  // An epoch with one replica acknowledges no write, so its install record is the witness.
  if (evidence.epoch_kind == EpochKind::kServedAlone && !evidence.may_serve_elsewhere &&
      !may_be_clone(replica))
    return MissingProof::kNone;
  return decide_missing_proof(replica.commits);
}

bool is_proven(const TrustEvidence& evidence, const ReplicaEvidence& replica) {
  return get_missing_proof(evidence, replica) == MissingProof::kNone;
}

bool has_unknown_tail(const TrustEvidence& evidence, const ReplicaEvidence& replica) {
  return replica.role != Role::kFormer &&
         (get_missing_proof(evidence, replica) == MissingProof::kLastCommit || may_be_clone(replica));
}

// An operator cannot know of a zeroed commit, so any other member may have the only copy of a write.
bool is_complete_only_by_confirmation(const TrustEvidence& evidence, const ReplicaEvidence& replica) {
  return is_proven(evidence, replica) && replica.commits.is_confirmed &&
         replica.commits.witness != WitnessResult::kProof && replica.damage != Damage::kReported;
}

// A damaged map cannot supply the writes of its page to a member that was restored. The original of a remote
// clone may be intact on its host, with its counter, so the member counts as absent.
bool supplies_all_own_writes(const ReplicaEvidence& source) {
  return source.commits.witness != WitnessResult::kContradiction && source.damage == Damage::kNone &&
         !(may_be_clone(source) && source.hardware_change == HardwareChange::kRemote);
}

// Whether the reachable members supply every write of the last serving epoch to an unproven replica. An
// in_sync member with a witness does not count: it serves by itself, and the others rejoin.
bool are_merge_sources_complete(const TrustEvidence& evidence) {
  if (evidence.epoch_kind == EpochKind::kSalvage || evidence.may_serve_elsewhere ||
      evidence.do_sources_share_target)
    return false;
  int member_count = 0;
  int source_count = 0;
  bool has_known_tail = false;
  bool is_any_tail_unknown = false;
  for (const ReplicaEvidence& replica : evidence.replicas) {
    member_count += replica.role == Role::kFormer ? 0 : 1;
    is_any_tail_unknown |= has_unknown_tail(evidence, replica);
    if (!replica.is_merge_source || !replica.is_reachable) continue;
    if (replica.role == Role::kInSync ? is_complete_only_by_confirmation(evidence, replica)
                                      : is_proven(evidence, replica))
      return true;
    source_count += supplies_all_own_writes(replica) ? 1 : 0;
    has_known_tail |= !has_unknown_tail(evidence, replica) && replica.damage != Damage::kReported;
  }
  // All members may have been restored to one moment, which their merge cannot detect.
  if (evidence.requires_reboot_confirmation || evidence.do_nodes_contradict_all_replicas ||
      evidence.is_resend_source_absent)
    return false;
  const int required_count = is_rule_enabled(ProtocolRule::kE6AllMembers) ? member_count : 2;
  return source_count >= required_count && (has_known_tail || !is_any_tail_unknown);
}

Trust get_trust(const TrustEvidence& evidence, const ReplicaEvidence& replica) {
  if (!replica.is_eligible || !replica.is_reachable) return Trust::kNone;
  if (is_proven(evidence, replica)) {
    return is_complete_only_by_confirmation(evidence, replica) && are_merge_sources_complete(evidence)
               ? Trust::kInMerge
               : Trust::kComplete;
  }
  // The install record precedes a copy of the same epoch, and does not prove it.
  return replica.role == Role::kInSync && are_merge_sources_complete(evidence) ? Trust::kInMerge
                                                                               : Trust::kNone;
}

}  // namespace

MissingProof decide_missing_proof(const CommitEvidence& commits) {
  if (commits.witness == WitnessResult::kProof) return MissingProof::kNone;
  if (commits.may_lack_last_commit && is_rule_enabled(ProtocolRule::kE4LastCommit))
    return MissingProof::kLastCommit;
  return commits.is_confirmed || !is_rule_enabled(ProtocolRule::kE6Proof) ? MissingProof::kNone
                                                                          : MissingProof::kConfirmation;
}

TrustDecision decide_trust(const TrustEvidence& evidence, size_t replica_index) {
  TWINBLOCK_CHECK(replica_index < evidence.replicas.size());
  const ReplicaEvidence& replica = evidence.replicas[replica_index];
  return {get_trust(evidence, replica), get_missing_proof(evidence, replica),
          has_unknown_tail(evidence, replica)};
}

}  // namespace twinblock::manager
