// The sessions of target shards.
#pragma once

#include "manager/health/drive_registry.h"
#include "manager/health/failure_detector.h"
#include "manager/outbox.h"
#include "manager/state/cluster_state.h"
#include "manager/term_handler.h"

namespace twinblock::manager {

class TargetRegistry {
 public:
  TargetRegistry(ClusterState& state, FailureDetector& detector, DriveRegistry& drives, Outbox& outbox,
                 SessionTable& sessions)
      : state_(state), detector_(detector), drives_(drives), outbox_(outbox), sessions_(sessions) {}

  // Sets cluster.is_stale, and registers nothing, if the shard knows more than the metadata.
  Status register_shard(SessionId id, const std::string& target_name, const pb::RegisterShard& registration);
  void unregister_shard(Shard& shard, bool is_closed_by_peer);
  void handle_heartbeat(Shard& shard, pb::ShardHeartbeat heartbeat);
  // Call every few seconds. Saves some commit sequences, and tells all shards the metadata revision, so that
  // any of them can expose an old backup.
  void save_progress();
  bool has_lost_accepted_clone() const { return drives_.has_lost_accepted_clone(); }

 private:
  // Returns what the shard knows and the metadata lacks, or an empty string.
  std::string find_staleness(const std::string& target_name, const pb::RegisterShard& registration) const;
  void replace_earlier_sessions(Target& target, const pb::RegisterShard& registration,
                                std::vector<Drive*>& previous_drives);
  void add_shard(SessionId id, Target& target, const pb::RegisterShard& registration);
  // Returns its drives, whose availability the caller has to update.
  std::vector<Drive*> remove_shard(Shard& shard);
  void distribute_host_names(Shard& shard);
  void register_volumes(Shard& shard, const pb::RegisterShard& registration);

  ClusterState& state_;
  FailureDetector& detector_;
  DriveRegistry& drives_;
  Outbox& outbox_;
  SessionTable& sessions_;
  std::map<std::string, std::string> host_names_;  // By target name.
};

}  // namespace twinblock::manager
