// E4, E6 and E7: whether a replica may serve in the next epoch. The decision is a pure function of its
// evidence.
//
// A restarted drive may have returned to any earlier content. Its install record of the active epoch shows
// that it has what it held when that epoch began, so only the writes of the last serving epoch are in doubt.
// Every member of that epoch has received them, syncing ones too. One member that is proven to have lost
// nothing therefore supplies them all. Without one, a merge needs every member: any absent one may be the
// only intact copy.
//
// A merge epoch acknowledges no write, and its members together hold all earlier ones. The same rule
// therefore applies to an interrupted merge, with the proofs of the serving epoch before it.
#pragma once

#include <boost/container/small_vector.hpp>
#include <cstdint>

namespace twinblock::manager {

// In increasing order.
enum class Trust : uint8_t {
  kNone,      // It cannot be in_sync in the next epoch.
  kInMerge,   // It can be in_sync in a merge with all reachable members.
  kComplete,  // It holds every acknowledged write.
};

enum class WitnessResult : uint8_t {
  kContradiction,  // The drive lacks a commit that a witness attests.
  kInconclusive,
  kProof,  // It has stayed up, or has every commit on which a reply depends.
};

// What is known about the commits that one incarnation has made on a drive.
struct CommitEvidence {
  WitnessResult witness = WitnessResult::kInconclusive;
  bool is_confirmed = false;          // By an operator, after the incarnation ended.
  bool may_lack_last_commit = false;  // The drive could not read the end of its log.
};

// Of one replica that the active record names, for the incarnation that served the last serving epoch.
struct ReplicaEvidence {
  enum class Role : uint8_t { kFormer, kSyncing, kInSync };
  enum class Damage : uint8_t {
    kNone,
    kUnmerged,  // The active merge has yet to repair its map.
    kReported,  // No epoch has handled it yet.
  };
  enum class HardwareChange : uint8_t {
    kNone,
    kLocal,   // Another medium, on the same host and target.
    kRemote,  // Another host, or another medium on another target.
  };

  Role role = Role::kInSync;
  bool is_eligible = true;      // See Group::is_eligible().
  bool is_merge_source = true;  // See ReplicaAssignment::is_merge_source().
  bool is_reachable = true;
  Damage damage = Damage::kNone;
  HardwareChange hardware_change = HardwareChange::kNone;
  CommitEvidence commits;
};

struct TrustEvidence {
  enum class EpochKind : uint8_t {
    kMirrored,     // It acknowledges writes, or merges the replicas of an epoch that did.
    kServedAlone,  // See Group::is_served_alone().
    kSalvage,
  };

  EpochKind epoch_kind = EpochKind::kMirrored;
  bool may_serve_elsewhere = false;           // See may_originals_serve().
  bool requires_reboot_confirmation = false;  // See ManagerOptions.
  bool do_sources_share_target = false;  // Two reachable merge sources, which no record can name together.
  bool do_nodes_contradict_all_replicas = false;
  bool is_resend_source_absent = false;  // See resend_sources.h.
  boost::container::small_vector<ReplicaEvidence, 4> replicas;
};

enum class MissingProof : uint8_t {
  kNone,
  kConfirmation,  // An operator can state that the drive was not restored.
  kLastCommit,    // That is not enough, because it may have dropped a commit.
};

struct TrustDecision {
  Trust trust = Trust::kNone;
  MissingProof missing_proof = MissingProof::kNone;
  // It has dropped a commit on which a reply may have depended, or may be a clone that predates one.
  bool has_unknown_tail = false;
};

MissingProof decide_missing_proof(const CommitEvidence& commits);
// Precondition: `replica_index` is in evidence.replicas.
TrustDecision decide_trust(const TrustEvidence& evidence, size_t replica_index);

}  // namespace twinblock::manager
