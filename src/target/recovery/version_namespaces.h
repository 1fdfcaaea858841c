// The versions that a replica has of a block beside its current state (R12). Each kind and rank of them is
// addressed as a namespace of the volume, so that agents read them with ordinary requests.
//
// The stored kinds are namespaces in the block store. They are private to one replica: no digest, copy or
// repair compares them, and their runs are settled. A lost mark there is a free slot. At each block, the used
// ranks of a kind have no gap.
#pragma once

#include <set>

#include "target/recovery/replica_context.h"

namespace twinblock {

enum class VersionKind : uint8_t {
  kCurrent = 1,  // The block's content, also if it is hidden or lies under a torn version.
  kReplaced =
      2,  // The versions of an unsettled block from its last settled one on, or under a retaining mark.
  kLostPage = 3,   // The content of a lost map page that is readable again (R10).
  kPreserved = 4,  // Stored. An operator may accept it.
  kDropped = 5,    // Stored. A fence has dropped it.
  kTorn = 6,       // The torn versions under a lost mark that are readable again.
};

constexpr uint8_t kVersionRankCount = 32;
// Stands for "never written", which a list of runs cannot tell from a gap. It is below every write.
constexpr Version kUnwrittenVersion{0, 1};

struct VersionNamespace {
  VersionKind kind{};
  uint8_t rank = 0;

  bool is_stored() const { return kind == VersionKind::kPreserved || kind == VersionKind::kDropped; }
  auto operator<=>(const VersionNamespace&) const = default;
};

constexpr bool is_version_namespace(NamespaceId namespace_id) {
  return to_integer(namespace_id) >> kVolumeIdBitCount != 0;
}
VersionNamespace get_version_namespace(NamespaceId namespace_id);
// These two return the same blocks in another namespace.
BlockRange to_version_namespace(BlockRange range, VersionNamespace version_namespace);
BlockRange to_volume_namespace(BlockRange range);

inline bool is_intact(const BlockRun& run) {
  return (run.flags & (kRunSuspect | kRunDamaged | kRunLost)) == 0;
}
inline bool is_lost(const BlockRun& run) { return run.has_flag(kRunLost); }

// Reads a prefix of `range`, which is in a version namespace.
Task<Result<RunBuffer>> read_version_namespace(BlockStore& store, BlockRange range, ReadMode mode);

// Stores intact runs in a stored namespace. Fails with kRetry if a slot holds another version. `check_access`
// runs directly before the write.
Task<Status> write_version_namespace(BlockStore& store, DriveScheduler& scheduler,
                                     std::function<Status()> check_access, BlockRange range,
                                     RunBuffer content);

// Deletes the stored namespaces of one volume.
Task<Status> delete_version_namespaces(BlockStore& store, GroupId group_id, VolumeId volume_id);
std::vector<SegmentId> list_version_segments(const BlockStore& store, GroupId group_id);

}  // namespace twinblock
