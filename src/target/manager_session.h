// The shard's side of target_control.proto: registration, heartbeats, updates and their confirmations.
#pragma once

#include <list>
#include <memory>
#include <vector>

#include "io/task_scope.h"
#include "protocol/manager_connection.h"
#include "target/data/data_server.h"
#include "target/deletion_records.h"
#include "target/prober.h"
#include "target/revision_voter.h"
#include "target/shard_context.h"
#include "target/target_drive.h"
#include "target/target_stop.h"
#include "target/volume_usage.h"

namespace twinblock {

class ManagerSession final : public ManagerReporter, private ManagerConnection::Handler {
 public:
  ManagerSession(ShardContext& shard, const std::vector<std::unique_ptr<TargetDrive>>& drives,
                 DataServer& server, Network& data_network);

  // Precondition: every drive is open or has failed.
  void connect(Network& network);
  void send_registration();
  // Call when `drives` has grown.
  void add_drives() { drain_states_.resize(drives_.size()); }
  bool is_registered() const { return connection_ != nullptr && connection_->is_connected(); }

  // See TargetShard::seal().
  Task<Status> seal();
  bool is_sealed() const { return seal_.is_started(); }

  pb::TargetUpdateResult& get_pending_result() override;
  void request_heartbeat() override;
  void request_registration() override { shard_.environment.schedule_when_idle(registration_sender_); }

 private:
  // A volume state whose confirmation waits for the IO that these replicas admitted before it.
  struct PendingState {
    pb::VolumeVersion version;
    uint64_t drain_id = 0;
    std::vector<const Replica*> replicas;
  };
  struct DrainState {
    uint64_t started_id = 0;
    uint64_t finished_id = 0;
  };

  void on_feature_level(FeatureLevel level) override {
    shard_.feature_level = std::max(shard_.feature_level, level);
  }
  FeatureLevel get_stored_feature_level() const override { return shard_.metadata_revision.feature_level; }
  void on_leader_connected() override { send_registration(); }
  void on_leader_message(pb::ControlMessage& message) override;
  void fill_report(pb::PeerReport& report) override;
  void add_manager_links(pb::PeerReport& report) const;
  Task<> send_heartbeats();
  void send_heartbeat();
  void send_pending_result();
  bool is_descriptor_stored(VolumeId volume_id) const;
  void mark_if_unstored(pb::VolumeVersion& version);
  void confirm_stored_descriptors();
  template <typename AddReport>
  void report_missing_drives(AddReport add_report) const;

  // target_updates.cpp
  void apply_update(const pb::TargetUpdate& update);
  void apply_volume_state(const pb::VolumeState& state);
  void release_locks(const VolumeLayout& layout, const std::vector<AttachmentId>& attachment_ids);
  Task<> drain_drive(TargetDrive& drive, uint64_t drain_id);
  void confirm_drained_states();
  void release_volume_locks(VolumeId volume_id);
  Task<> delete_volume(VolumeId volume_id, std::vector<pb::GroupEpoch> diverged_replicas);
  void apply_record(const pb::GroupRecord& record, bool is_active);
  void delete_replica(const pb::ReplicaDeletion& deletion);
  void erase_group_if_retired(GroupId group_id);
  void report_silence(AttachmentId attachment_id);
  Task<> report_volume_inventory();
  TargetDrive* find_drive(const std::string& drive_uuid) const;

  ShardContext& shard_;
  const std::vector<std::unique_ptr<TargetDrive>>& drives_;
  DataServer& server_;
  Network& data_network_;
  Prober prober_;
  RevisionVoter voter_{shard_, drives_};
  ShardSeal seal_{shard_, drives_};
  pb::ControlMessage pending_result_;
  std::list<PendingState> pending_states_;
  std::map<VolumeId, uint64_t> unstored_versions_;  // Confirmed with is_unstored.
  uint64_t last_drain_id_ = 0;
  std::vector<DrainState> drain_states_;  // By drive.
  Duration p99_latency_{};
  uint32_t busy_percent_ = 0;
  Callback result_sender_;
  Callback heartbeat_sender_;
  Callback registration_sender_{[this] {
    if (is_registered()) send_registration();
  }};
  std::map<const TargetDrive*, VolumeUsageReporter> usage_reporters_;
  std::unique_ptr<ManagerConnection> connection_;
  DeletionRecords deletion_records_{shard_.environment, drives_};
  TaskScope tasks_;
  TaskScope inventory_task_{shard_.environment};
};

}  // namespace twinblock
