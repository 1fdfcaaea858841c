// Checks the promises of decide_trust() for every evidence of one and of two replicas.
#include "manager/groups/trust_decision.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <string_view>
#include <vector>

namespace twinblock::manager {
namespace {

using Damage = ReplicaEvidence::Damage;
using EpochKind = TrustEvidence::EpochKind;
using HardwareChange = ReplicaEvidence::HardwareChange;

// Removes and returns the lowest digit of a mixed-radix number.
template <typename Value>
Value take_digit(int& number, int radix) {
  const int digit = number % radix;
  number /= radix;
  return static_cast<Value>(digit);
}

constexpr int kGroupInputCount = 3 * 2 * 2 * 2 * 2;
constexpr int kReplicaInputCount = 3 * 2 * 2 * 2 * 3 * 3 * 3 * 2 * 2;

TrustEvidence make_group_evidence(int number) {
  return {.epoch_kind = take_digit<EpochKind>(number, 3),
          .may_serve_elsewhere = take_digit<bool>(number, 2),
          .requires_reboot_confirmation = take_digit<bool>(number, 2),
          .do_sources_share_target = take_digit<bool>(number, 2),
          .do_nodes_contradict_all_replicas = take_digit<bool>(number, 2)};
}

ReplicaEvidence make_replica_evidence(int number) {
  return {.role = take_digit<ReplicaEvidence::Role>(number, 3),
          .is_eligible = take_digit<bool>(number, 2),
          .is_merge_source = take_digit<bool>(number, 2),
          .is_reachable = take_digit<bool>(number, 2),
          .damage = take_digit<Damage>(number, 3),
          .hardware_change = take_digit<HardwareChange>(number, 3),
          .commits = {.witness = take_digit<WitnessResult>(number, 3),
                      .is_confirmed = take_digit<bool>(number, 2),
                      .may_lack_last_commit = take_digit<bool>(number, 2)}};
}

bool is_witnessed(const ReplicaEvidence& replica) { return replica.commits.witness == WitnessResult::kProof; }

bool is_identified(const ReplicaEvidence& replica) {
  return replica.hardware_change == HardwareChange::kNone || is_witnessed(replica) ||
         replica.commits.is_confirmed;
}

bool has_proof(const TrustEvidence& evidence, const ReplicaEvidence& replica) {
  return is_witnessed(replica) || (replica.commits.is_confirmed && !replica.commits.may_lack_last_commit) ||
         (evidence.epoch_kind == EpochKind::kServedAlone && !evidence.may_serve_elsewhere &&
          is_identified(replica));
}

bool has_known_tail(const TrustEvidence& evidence, const ReplicaEvidence& replica) {
  return is_identified(replica) && (!replica.commits.may_lack_last_commit || has_proof(evidence, replica));
}

bool is_source(const ReplicaEvidence& replica) { return replica.is_merge_source && replica.is_reachable; }

// The behavior of E6 for a group that no single source completes.
bool do_all_members_supply_writes(const TrustEvidence& evidence) {
  const auto supplies_writes = [](const ReplicaEvidence& replica) {
    return replica.role == ReplicaEvidence::Role::kFormer ||
           (is_source(replica) && replica.damage == Damage::kNone &&
            replica.commits.witness != WitnessResult::kContradiction &&
            (is_identified(replica) || replica.hardware_change == HardwareChange::kLocal));
  };
  const auto supplies_tail = [&](const ReplicaEvidence& replica) {
    return replica.role != ReplicaEvidence::Role::kFormer && has_known_tail(evidence, replica);
  };
  return !evidence.requires_reboot_confirmation && !evidence.do_nodes_contradict_all_replicas &&
         std::ranges::all_of(evidence.replicas, supplies_writes) &&
         std::ranges::any_of(evidence.replicas, supplies_tail);
}

// Returns the promise that the decision about the first replica breaks, or an empty string.
std::string_view find_violation(const TrustEvidence& evidence) {
  const ReplicaEvidence& replica = evidence.replicas.front();
  const TrustDecision decision = decide_trust(evidence, 0);
  const bool is_proven = has_proof(evidence, replica);
  if ((decision.missing_proof == MissingProof::kNone) != is_proven) return "missing_proof matches the proofs";
  if (!is_proven &&
      (decision.missing_proof == MissingProof::kLastCommit) != replica.commits.may_lack_last_commit)
    return "a confirmation is requested only if it suffices";
  if (decision.has_unknown_tail !=
      (replica.role != ReplicaEvidence::Role::kFormer && !has_known_tail(evidence, replica)))
    return "a dropped commit or a possible clone has an unknown tail";
  if (!replica.is_eligible || !replica.is_reachable)
    return decision.trust == Trust::kNone ? "" : "an ineligible or unreachable replica does not serve";
  if (is_witnessed(replica))
    return decision.trust == Trust::kComplete ? "" : "a witnessed replica serves alone";
  if (is_proven && decision.trust == Trust::kNone) return "a proven replica serves";
  if (!is_proven && decision.trust == Trust::kComplete) return "only a proven replica serves alone";

  const bool can_merge = evidence.epoch_kind != EpochKind::kSalvage && !evidence.may_serve_elsewhere &&
                         !evidence.do_sources_share_target;
  if (decision.trust != Trust::kInMerge) {
    const bool must_merge = can_merge && replica.role == ReplicaEvidence::Role::kInSync &&
                            (!is_proven || replica.commits.is_confirmed) &&
                            do_all_members_supply_writes(evidence);
    return must_merge ? "a power loss of all members needs no operator" : "";
  }
  if (!can_merge) return "a merge needs a record for its sources, and no serving originals";
  if (!is_proven && replica.role != ReplicaEvidence::Role::kInSync) return "an unproven copy is not promoted";
  const bool has_proven_source = std::ranges::any_of(evidence.replicas, [&](const ReplicaEvidence& source) {
    return is_source(source) && has_proof(evidence, source);
  });
  const bool has_member = std::ranges::any_of(evidence.replicas, [](const ReplicaEvidence& other) {
    return other.role != ReplicaEvidence::Role::kFormer;
  });
  return has_proven_source || !has_member || do_all_members_supply_writes(evidence)
             ? ""
             : "a merge has a proven source, or every member";
}

class TrustDecisionTest : public testing::TestWithParam<int> {};

TEST_P(TrustDecisionTest, EveryInputKeepsThePromises) {
  std::vector<std::pair<int, ReplicaEvidence>> inputs;
  for (int number = 0; number < kReplicaInputCount; ++number) {
    const ReplicaEvidence replica = make_replica_evidence(number);
    // A former replica is no member, so it is never a merge source.
    if (replica.role != ReplicaEvidence::Role::kFormer || !replica.is_merge_source)
      inputs.emplace_back(number, replica);
  }
  TrustEvidence evidence = make_group_evidence(GetParam());
  for (const auto& [number, replica] : inputs) {
    evidence.replicas = {replica};
    ASSERT_EQ(find_violation(evidence), "") << "replica " << number;
    evidence.replicas.emplace_back();
    for (const auto& [mirror_number, mirror] : inputs) {
      evidence.replicas[1] = mirror;
      const std::string_view violation = find_violation(evidence);
      if (!violation.empty()) FAIL() << violation << ": replica " << number << ", mirror " << mirror_number;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(GroupInputs, TrustDecisionTest, testing::Range(0, kGroupInputCount));

TEST(ThreeReplicaTrustTest, AbsentMemberBlocksAMergeUntilASyncingSourceIsProven) {
  TrustEvidence evidence{
      .replicas = {{}, {.role = ReplicaEvidence::Role::kSyncing, .is_eligible = false}, {}}};
  EXPECT_EQ(decide_trust(evidence, 0).trust, Trust::kInMerge);
  evidence.replicas[2].is_reachable = false;
  EXPECT_EQ(decide_trust(evidence, 0).trust, Trust::kNone);
  evidence.replicas[1].commits.witness = WitnessResult::kProof;
  EXPECT_EQ(decide_trust(evidence, 0).trust, Trust::kInMerge);
  EXPECT_EQ(decide_trust(evidence, 1).trust, Trust::kNone);
}

TEST(ThreeReplicaTrustTest, WitnessedMirrorServesAloneAndTheOthersRejoin) {
  const TrustEvidence evidence{
      .replicas = {{}, {.commits = {.witness = WitnessResult::kProof}}, {.is_reachable = false}}};
  EXPECT_EQ(decide_trust(evidence, 0).trust, Trust::kNone);
  EXPECT_EQ(decide_trust(evidence, 1).trust, Trust::kComplete);
}

}  // namespace
}  // namespace twinblock::manager
