#pragma once

#include "client/mirror/mirror_client.h"
#include "sim/loss_oracle.h"

namespace twinblock::sim {

// Reads the replicas of a volume directly, which repairs nothing. `volume` is the reply to show_volume.
class ReplicaComparison {
 public:
  ReplicaComparison(Process& administrator, pb::AdminReply volume, const LossOracle& oracle)
      : process_(administrator), volume_(std::move(volume)), oracle_(oracle) {}

  // G4: fails with kDataLoss if the replicas differ, or with kIoError if the only copy of a half-written
  // block is damaged. An unreadable block must be so on all replicas, and the faults must explain it.
  Task<Status> compare_replicas();
  // G3: fails if a replica serves the epoch before the current one.
  Task<Status> check_old_epoch_is_rejected();

 private:
  Task<Status> compare_range(MirrorClient& client, const pb::GroupRecord& group, BlockRange range);

  Process& process_;
  pb::AdminReply volume_;
  const LossOracle& oracle_;
};

}  // namespace twinblock::sim
