// The passes that make one replica complete: a copy, a merge and a salvage. Its Replica starts them, cancels
// them at each install, and reports their completion.
//
// M6. A pass skips unknown volumes, and a metadata recovery trusts each in_sync replica that holds one. So no
// job returns before it has included every volume that the replica holds.
#pragma once

#include <memory>
#include <vector>

#include "target/recovery/omitted_blocks.h"
#include "target/recovery/replica_copy.h"

namespace twinblock {

class TargetDrive;
class VolumeTable;

class RecoveryJobs {
 public:
  RecoveryJobs(const VolumeTable& volumes, TargetDrive& drive) : volumes_(volumes), drive_(drive) {}

  // Continues a cancelled copy, unless reset_copy() was called since. Precondition: another replica is
  // in_sync.
  Task<> copy_group(ReplicaContext& context);
  Task<> merge_group(ReplicaContext& context);
  // Returns the ranges that it has marked as lost.
  Task<std::vector<pb::LostRange>> salvage_group(ReplicaContext& context);
  // R12: the manager needs to know about retained data before it can remove or drain a complete replica.
  Task<> count_lost_blocks(const ReplicaContext& context);

  void reset_copy() { copy_.reset(); }
  // The last pass of a copy or merge, or null.
  const ReplicaCopy* find_copy() const { return copy_.get(); }
  OmittedBlocks& get_omitted_blocks() { return omitted_blocks_; }

 private:
  Task<> wait_for_unknown_volumes(const ReplicaContext& context);
  // Repeats `run_pass` until it has skipped no unknown volume.
  Task<> run_over_all_volumes(const ReplicaContext& context, std::function<Task<>()> run_pass);
  Task<> merge_sources(ReplicaContext& context);

  const VolumeTable& volumes_;
  TargetDrive& drive_;
  OmittedBlocks omitted_blocks_;
  std::unique_ptr<ReplicaCopy> copy_;  // R2: survives an epoch change that keeps the join epoch.
};

}  // namespace twinblock
