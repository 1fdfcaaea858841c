#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "protocol/feature_level.h"
#include "protocol/target_control.pb.h"
#include "target/metadata_revision.h"
#include "target/recovery/replica_context.h"
#include "target/target_shard.h"
#include "target/volume_table.h"

namespace twinblock {

class Replica;

// What drives and replicas tell the manager session. No call sends anything inline.
class ManagerReporter {
 public:
  virtual ~ManagerReporter() = default;
  // The confirmations that the next TargetUpdateResult carries.
  virtual pb::TargetUpdateResult& get_pending_result() = 0;
  virtual void request_heartbeat() = 0;
  virtual void request_registration() = 0;
};

// The state that the parts of one shard share.
struct ShardContext {
  Environment& environment;
  TargetShardOptions options;
  VolumeTable volumes;
  RecoveryAgent agent;
  ManagerReporter* reporter = nullptr;
  FeatureLevel feature_level = FeatureLevel::kUnknown;
  MetadataRevision metadata_revision;
  // For each group, the replica with the highest installed epoch. Other drives may hold former ones.
  boost::unordered_flat_map<GroupId, Replica*> replicas;
  // R5: for each epoch that names several drives of one target, the replicas of this shard by their index.
  boost::unordered_flat_map<GroupId, std::vector<Replica*>> salvage_sources;
  // The replicas that may have something to put in a heartbeat, which therefore does not visit the others.
  IntrusiveList<AutoUnlinkHook> reporting_replicas;

  Replica* find_replica(GroupId group_id) const {
    const auto entry = replicas.find(group_id);
    return entry == replicas.end() ? nullptr : entry->second;
  }
  Replica* find_replica(const RequestHeader& header) const {
    const GroupId group_id = header.range.segment.group_id;
    const std::optional<uint32_t> index = find_replica_index(header);
    if (!index) return find_replica(group_id);
    const auto entry = salvage_sources.find(group_id);
    return entry == salvage_sources.end() || *index >= entry->second.size() ? nullptr : entry->second[*index];
  }
};

}  // namespace twinblock
