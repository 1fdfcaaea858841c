// Real target shards on the simulated environment, under a manager that sends only what the test tells it to.
// The cluster has one group, with a written volume and a second volume beside it.
#pragma once

#include <memory>
#include <vector>

#include "protocol/control_channel.h"
#include "protocol/feature_level.h"
#include "protocol/layer_list.h"
#include "sim_environment/simulation.h"
#include "target/target_shard.h"
#include "target_support/raw_client.h"

namespace twinblock::test {

constexpr GroupId kGroupId{1};
constexpr VolumeId kVolumeId{1};
constexpr VolumeId kOtherVolumeId{2};
constexpr SegmentId kSegment{kGroupId, 0, get_volume_namespace_id(kVolumeId)};
// Attachment N belongs to "client:node-N".
constexpr AttachmentId kWriter{1};
constexpr AttachmentId kSecondWriter{2};
constexpr AttachmentId kReader{3};
constexpr AttachmentId kOtherVolumeWriter{4};

struct ScriptedTarget final : ControlChannel::Handler {
  void on_message(pb::ControlMessage& message) override;
  void on_close(const Status& /*status*/) override { channel.reset(); }

  sim::Process* process = nullptr;
  std::vector<std::shared_ptr<sim::Disk>> disks;
  TargetShardOptions options;
  FeatureLevel feature_level = kHighestFeatureLevel;  // Announced to it at each start.
  std::unique_ptr<TargetShard> shard;
  std::unique_ptr<ControlChannel> channel;
  pb::RegisterShard registration;
  pb::ShardHeartbeat heartbeat;    // The latest.
  pb::TargetUpdateResult results;  // All, merged.
};

struct Member {
  int target_index = 0;
  uint32_t join_epoch = 0;  // Nonzero for a syncing replica.
  uint32_t complete_through_epoch = 0;
  uint32_t continuous_since_epoch = 0;
  bool has_unknown_tail = false;
  bool has_damaged_map = false;
  bool is_unproven = false;
  uint32_t received_epoch = 0;  // An earlier one in which it received every write.
  uint32_t joined_last_epoch = 0;
  uint32_t last_in_sync_epoch = 0;  // 0 selects complete_through_epoch.
  bool is_former = false;
};

class ScriptedCluster {
 public:
  // Starts the targets. Nothing is active yet.
  explicit ScriptedCluster(int target_count, uint64_t volume_block_count = 8192,
                           uint64_t disk_size_bytes = 64 << 20);

  // Starts or restarts a target with a new incarnation, and waits for its registration.
  void start_target(int target_index);
  void crash_target(int target_index);

  void send_update(int target_index, const pb::TargetUpdate& update);
  // Raises the version of `volume`, and sends it to all running targets.
  void publish_volume();
  // Publishes a new live layer, and moves `segment` there.
  void add_live_layer();
  bool is_volume_confirmed(int target_index) const;
  // Makes `record` the next epoch.
  void plan_epoch(const std::vector<Member>& members, pb::GroupPhase phase = pb::GROUP_PHASE_SERVING);
  void send_install(int target_index);
  bool is_install_confirmed(int target_index) const;
  // Plans and installs an epoch, and activates it on all running targets.
  void activate_epoch(const std::vector<Member>& members, pb::GroupPhase phase = pb::GROUP_PHASE_SERVING);
  void permit_copy(int target_index);
  // Returns false after `timeout`.
  bool wait_for_copy(int target_index, Duration timeout = 60s);

  std::unique_ptr<RawClient> connect(int target_index, PeerIdentity identity);
  // The connection of the attachment's holder; attachment 0 is the target's own identity.
  RawClient& get_client(int target_index, AttachmentId attachment_id);
  RawRequest make_request(Opcode opcode, AttachmentId attachment_id, uint32_t first_block = 0,
                          uint32_t block_count = 1) const;
  RawRequest make_write(uint32_t first_block, Version version, char fill, uint32_t block_count = 1) const;
  RawReply call(RawClient& client, const RawRequest& request);
  RawReply call(int target_index, const RawRequest& request);
  // Writes to each of the targets, and optionally settles there.
  void write(const std::vector<int>& target_indexes, RawRequest request, bool is_settled = true);
  // Returns the state of one block: its fill character, or "zero", "unwritten", "inherited" (kRunUnwritten),
  // "lost", "suspect", "torn", "damaged" or an error name.
  std::string read_block(int target_index, uint32_t block);
  // Flips a bit in every stored copy of a block that is filled with `fill`.
  void corrupt_blocks(int target_index, char fill);

  sim::Simulation simulation;
  sim::Process& manager_process;
  sim::Process& client_process;
  std::vector<std::unique_ptr<ScriptedTarget>> targets;
  pb::VolumeState volume;
  pb::VolumeState other_volume;
  pb::GroupRecord record;
  SegmentId segment = kSegment;  // Of the requests. Its layer is their live one.

 private:
  void accept_target(std::unique_ptr<Stream> stream);

  std::unique_ptr<Listener> listener_;
  std::map<std::pair<int, AttachmentId>, std::unique_ptr<RawClient>> clients_;
};

}  // namespace twinblock::test
