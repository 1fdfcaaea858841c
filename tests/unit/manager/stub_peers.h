// Targets and nodes that speak only the control protocol. Tests hold back their confirmations to stop the
// manager at any step, and they are cheap enough to run by the thousand.
#pragma once

#include <map>
#include <set>

#include "io/task_scope.h"
#include "protocol/manager_connection.h"
#include "protocol/volume_id_set.h"

namespace twinblock::manager {

struct StubDrive {
  std::string uuid;
  uint64_t capacity_bytes = 0;
  uint64_t used_bytes = 0;
  uint64_t commit_sequence = 1;
  uint64_t discarded_record_count = 0;
  uint32_t latency_us = 100;
  uint64_t traffic_bytes_per_second = 0;
  uint32_t commit_busy_percent = 0;
  pb::DriveHealth health = pb::DRIVE_HEALTH_OK;
  std::map<uint32_t, pb::ReplicaReport> replicas;
  pb::IncarnationHistory history;
  std::vector<pb::UnreadableBlocks> lost_blocks;
  std::vector<uint32_t> omitted_data_group_ids;
};

class StubTarget final : private ManagerConnection::Handler {
 public:
  StubTarget(Environment& owner, Network& network, std::string target_name,
             std::vector<std::string> addresses)
      : environment(owner),
        name(std::move(target_name)),
        network_(network),
        addresses_(std::move(addresses)),
        tasks_(owner) {}

  // Starts a new incarnation.
  void start();
  void crash();
  // Also erases the commit counters.
  void lose_power();
  void seal();
  // Processes the updates that is_holding_updates has held back.
  void release_updates();
  void release_repairs();
  // Ends leaves_volumes_unstored.
  void store_volumes();
  void register_again() { on_leader_connected(); }
  void send_heartbeat(pb::ShardHeartbeat heartbeat = {});
  size_t count_replicas() const;
  bool is_copy_paused() const { return environment.get_time() < copies_paused_until_; }

  Environment& environment;
  std::string name;
  std::string address = name + ":1";
  std::string rack;
  std::vector<StubDrive> drives;
  // The bytes in each in_sync replica, by group id. Without it, drives report only a total.
  const std::map<uint32_t, uint64_t>* group_bytes = nullptr;
  std::map<uint64_t, pb::VolumeState> volumes;
  uint64_t metadata_revision = 0;
  VolumeIdSet recorded_deletions;
  uint64_t metadata_term_id = 0;
  pb::TargetList target_list;
  bool has_followed_leader = false;
  bool runs_previous_release = false;

  bool keeps_witnesses = true;  // Release 1.0.0 does not.
  bool supports_fence_history = false;
  bool is_holding_updates = false;
  bool is_holding_votes = false;  // Together with is_holding_updates.
  bool is_holding_repairs = false;
  bool leaves_volumes_unstored = false;
  bool completes_copies = true;
  bool completes_handovers = false;
  bool crashes_after_registration = false;
  bool is_out_of_repair_space = false;
  std::vector<pb::VersionedRange> unsettled_ranges;
  std::optional<pb::VersionSet> received_versions;  // Reported with every install.
  std::set<uint64_t> active_attachments;            // Reported as just used.
  std::vector<std::string> unreachable_targets;
  std::function<bool(const std::string& target_name)> can_reach;  // Without it, probes have no result.
  bool answers_drive_probes = false;                              // Together with can_reach.
  bool has_bulk_traffic = false;         // Otherwise it counts a 4 KiB write for each 8 KiB of traffic.
  uint64_t copied_bytes_per_second = 0;  // Unless its copies are paused.
  bool can_pause_copies = true;          // Release 1.3.0 cannot.
  uint32_t busy_percent = 0;
  bool has_handshake_backlog = false;
  std::vector<pb::UnreadableBlocks> unreadable_blocks;
  std::function<void(const pb::TargetUpdate&)> update_observer;

  std::map<uint32_t, uint32_t> copy_epochs;  // Of the permitted copies and the merges, by group.
  size_t permission_count = 0;
  std::vector<pb::RepairRequest> held_repairs;
  std::vector<uint64_t> revoked_serials;
  std::vector<pb::LostRange> lost_ranges;  // Reported with every completion.

 private:
  void on_leader_connected() override;
  void on_leader_message(pb::ControlMessage& message) override;
  void store_revision(const pb::TargetUpdate& update, pb::TargetUpdateResult& result);
  void apply_update(const pb::TargetUpdate& update);
  void apply_record(const pb::GroupRecord& record, bool is_active, pb::TargetUpdateResult& result);
  void send_result(pb::TargetUpdateResult result);
  Task<> send_heartbeats();

  Network& network_;
  std::vector<std::string> addresses_;
  uint64_t incarnation_ = 0;
  bool is_sealed_ = false;
  std::map<std::string, std::vector<pb::CommitWitness>> counters_;  // By drive UUID.
  std::map<std::string, uint64_t> opened_sequences_;
  std::set<uint64_t> applied_volume_ids_;
  std::set<uint64_t> deleted_volume_ids_;
  std::vector<pb::TargetUpdate> held_updates_;
  pb::ProbeRequest probe_request_;
  TimePoint copies_paused_until_;
  TimePoint last_heartbeat_time_;
  uint64_t write_count_ = 0;
  uint64_t copied_bytes_ = 0;
  Callback crash_callback_{[this] { crash(); }};
  std::unique_ptr<ManagerConnection> connection_;
  TaskScope tasks_;
};

class StubNode final : private ManagerConnection::Handler {
 public:
  StubNode(Environment& owner, Network& network, std::string node_name,
           const std::vector<std::string>& addresses)
      : environment(owner),
        name(std::move(node_name)),
        connection(
            std::make_unique<ManagerConnection>(owner, network, addresses, static_cast<Handler*>(this))) {}

  Task<Result<uint64_t>> attach(pb::AttachRequest request);
  Task<Status> detach(uint64_t attachment_id);
  Task<Result<pb::ControlMessage>> call(pb::ControlMessage request);
  void report_unreachable(const std::vector<std::string>& target_names) const;
  void answer_hold_request(const pb::HoldRequest& request);

  Environment& environment;
  std::string name;
  std::map<uint64_t, uint64_t> attachments;  // The volume id of each.
  std::map<uint64_t, pb::VolumeState> volumes;
  std::map<uint32_t, uint32_t> epochs;
  std::set<uint64_t> fenced_attachments;
  std::set<uint64_t> revoked_serials;
  uint32_t limit_share_count = 0;
  size_t delta_count = 0;
  bool supports_layers = true;
  bool adopts_layers_early = false;
  std::vector<pb::HoldRequest> hold_requests;
  std::set<pb::HoldStep> ignored_hold_steps;
  std::set<pb::HoldStep> refused_hold_steps;
  std::unique_ptr<ManagerConnection> connection;  // Resetting it is a crash.

 private:
  void on_leader_connected() override;
  void on_leader_message(pb::ControlMessage& message) override;
};

}  // namespace twinblock::manager
