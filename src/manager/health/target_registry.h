// The sessions of target shards, and the identity of their drives (E4).
#pragma once

#include "manager/health/failure_detector.h"
#include "manager/outbox.h"
#include "manager/state/cluster_state.h"
#include "manager/term_handler.h"

namespace twinblock::manager {

class TargetRegistry {
 public:
  TargetRegistry(ClusterState& state, FailureDetector& detector, Outbox& outbox, SessionTable& sessions)
      : state_(state), detector_(detector), outbox_(outbox), sessions_(sessions) {}

  // Sets cluster.is_stale, and registers nothing, if the shard knows more than the metadata.
  Status register_shard(SessionId id, const std::string& target_name, const pb::RegisterShard& registration);
  void unregister_shard(Shard& shard, bool is_closed_by_peer);
  void handle_heartbeat(Shard& shard, pb::ShardHeartbeat heartbeat);
  // Call every few seconds. Saves some commit sequences, and tells all shards the metadata revision, so that
  // any of them can expose an old backup.
  void save_progress();

 private:
  // Returns what the shard knows and the metadata lacks, or an empty string.
  std::string find_staleness(const std::string& target_name, const pb::RegisterShard& registration) const;
  Status replace_earlier_sessions(Target& target, const pb::RegisterShard& registration,
                                  std::vector<Drive*>& previous_drives);
  void add_shard(SessionId id, Target& target, const pb::RegisterShard& registration);
  static bool lacks_active_epoch(const Drive& drive, const pb::DriveInventory& inventory);
  Status confirm_rollbacks(const pb::RegisterShard& registration);
  void advance_commit_sequence(Drive& drive);
  // Returns its drives, whose availability the caller has to update.
  std::vector<Drive*> remove_shard(Shard& shard);
  void register_drive(Shard& shard, const pb::DriveInventory& inventory);
  void register_replicas(Drive& drive, const pb::DriveInventory& inventory, bool is_rolled_back);
  void register_volumes(Shard& shard, const pb::RegisterShard& registration);

  ClusterState& state_;
  FailureDetector& detector_;
  Outbox& outbox_;
  SessionTable& sessions_;
  std::set<std::string> advanced_drives_;  // Whose commit sequence is unsaved.
  std::string last_saved_uuid_;
  std::map<std::string, uint64_t> suspected_incarnations_;  // By UUID of a drive that seems rolled back.
};

}  // namespace twinblock::manager
