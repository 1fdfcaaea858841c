#pragma once

#include "client/mirror_client.h"
#include "sim/cluster.h"

namespace twinblock::sim {

// Reads the replicas of a volume directly, which repairs nothing. `volume` is the reply to show_volume.
class ReplicaComparison {
 public:
  ReplicaComparison(Process& administrator, pb::AdminReply volume)
      : process_(administrator), volume_(std::move(volume)) {}

  // G4: fails with kDataLoss if the replicas differ, or with kIoError if the only copy of a half-written
  // block is damaged. Damaged blocks are ignored if `may_be_damaged`.
  Task<Status> compare_replicas(bool may_be_damaged);
  // G3: fails if a replica serves the epoch before the current one.
  Task<Status> check_old_epoch_is_rejected();

 private:
  Task<Status> compare_range(MirrorClient& client, const pb::GroupRecord& group, BlockRange range,
                             bool may_be_damaged);

  Process& process_;
  pb::AdminReply volume_;
};

}  // namespace twinblock::sim
