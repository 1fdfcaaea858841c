// F1: the nodes that may repair a volume in place of this replica's agent, in one epoch.
#pragma once

#include <map>
#include <optional>

#include "target/recovery/replica_context.h"

namespace twinblock {

class RepairDelegates {
 public:
  explicit RepairDelegates(ReplicaContext& context)
      : context_(context), additions_(context.agent.environment) {}

  // Admits the node for a few seconds. Returns `delegation` with the volume's unsettled ranges, if it has
  // any.
  std::optional<pb::RepairDelegation> add_delegate(pb::RepairDelegation delegation);
  bool is_delegate(VolumeId volume_id, const std::string& principal) const;
  // Ignored unless `principal` is a delegate.
  void record_no_space(VolumeId volume_id, const std::string& principal);
  // Waits for a delegate, and until each version that is then unsettled in `ranges` is settled or replaced.
  // Fails with kNoSpace once a delegate reports that.
  Task<Status> wait_for_repair(std::vector<BlockRange> ranges);

 private:
  Task<RunList> read_unsettled_runs(BlockRange range);

  ReplicaContext& context_;
  std::map<std::pair<VolumeId, std::string>, TimePoint> expiry_times_;  // By volume and principal.
  std::map<VolumeId, TimePoint> no_space_times_;
  WaitQueue additions_;
};

}  // namespace twinblock
