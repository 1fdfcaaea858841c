// The commands that give replicas a proof for their next start (E6): the cluster stop, which seals every
// drive, and the operator's confirmation of the drives that have no witness.
#pragma once

#include "manager/health/drive_registry.h"

namespace twinblock::manager {

class WitnessService {
 public:
  WitnessService(ClusterState& state, FailureDetector& detector, DriveRegistry& drives, Outbox& outbox)
      : state_(state), detector_(detector), drives_(drives), outbox_(outbox) {}

  Task<Result<pb::AdminReply>> stop_cluster();
  pb::AdminReply confirm_drives(const pb::ConfirmDrives& request);

 private:
  // Returns whether the group has a damaged last commit to accept.
  bool accept_torn_blocks(Group& group, bool is_waiting);

  ClusterState& state_;
  FailureDetector& detector_;
  DriveRegistry& drives_;
  Outbox& outbox_;
};

}  // namespace twinblock::manager
