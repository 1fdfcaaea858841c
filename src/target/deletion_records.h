// Each drive's copy of the volume deletions that the metadata records. Only a metadata recovery reads it.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "io/task_scope.h"
#include "protocol/target_control.pb.h"
#include "protocol/volume_id_set.h"

namespace twinblock {

class TargetDrive;

class DeletionRecords {
 public:
  DeletionRecords(Environment& environment, const std::vector<std::unique_ptr<TargetDrive>>& drives)
      : drives_(drives), tasks_(environment) {}

  // Starts its writes before it returns, so they are durable no later than the update's metadata revision.
  void apply_update(const pb::TargetUpdate& update);
  // The copy on the drive with the highest metadata revision.
  pb::VolumeIdRanges encode_newest_copy();

 private:
  VolumeIdSet& load_copy(TargetDrive& drive);
  Task<> write_record(TargetDrive& drive, VolumeIdSet::RecordChange change);

  const std::vector<std::unique_ptr<TargetDrive>>& drives_;
  std::map<size_t, VolumeIdSet> copies_;  // By drive index.
  TaskScope tasks_;
};

}  // namespace twinblock
