// R11: a write that reached only a replica which then left is dropped by the fence of its writer. A salvage
// can use the content below it, if the mirrors have shown that they never got it and its holder that it hides
// no other write.
#pragma once

#include <map>
#include <set>

#include "target/recovery/replica_context.h"
#include "target/recovery/superseded_writes.h"

namespace twinblock {

// For each volume, the versions of one epoch that may have reached this replica although its received
// versions omit them: by a repair, or by a write that did not complete. Kept in memory.
class UnlistedVersions {
 public:
  // Call at each activation. The record of an epoch ends unless the replica `is_complete` since then.
  void begin_epoch(const pb::GroupRecord& record, bool is_complete);
  void add_version(VolumeId volume_id, Version version);
  // C6: a read may then return a version that only one replica has.
  void record_refused_repair(VolumeId volume_id) {
    versions_[volume_id] = {.bound = {UINT64_MAX, UINT64_MAX}};
  }
  // Adds nothing if the versions of `epoch` are unknown.
  void add_to_report(VolumeId volume_id, Epoch epoch, pb::ReceivedVersions& report) const;

 private:
  struct VolumeVersions {
    Version bound;  // Stands for all versions up to it.
    std::set<Version> higher_versions{};
  };

  Epoch epoch_{};
  std::map<VolumeId, VolumeVersions> versions_;
};

// Whether `run` is among the last writes that all replicas held.
bool is_mirrored(const pb::GroupRecord& group, const SegmentId& segment, const BlockRun& run);

// R12, for the salvage source at `index`: the replicas that remained when it left had still not received the
// write when its writer was fenced. They may have got it by a repair.
bool is_dropped_by_fence(const ReplicaContext& context, int index, const SegmentId& segment,
                         const BlockRun& run);

// Returns the blocks of such writes on this salvage source to their previous content, where that is proven.
Task<Status> roll_back_fenced_writes(ReplicaContext& context, const SupersededWrites& superseded_writes);

}  // namespace twinblock
