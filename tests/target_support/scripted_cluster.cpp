#include "target_support/scripted_cluster.h"

#include <algorithm>

namespace twinblock::test {
namespace {

constexpr const char* kManagerAddress = "manager:1";

pb::VolumeState make_volume(VolumeId volume_id, uint64_t block_count,
                            const std::vector<AttachmentId>& attachment_ids) {
  pb::VolumeState state;
  state.set_state_version(1);
  state.set_last_attachment_id(to_integer(attachment_ids.back()));
  pb::VolumeRecord& record = *state.mutable_volume();
  record.set_volume_id(to_integer(volume_id));
  record.set_size_bytes(block_count * kBlockSize);
  record.add_extents()->set_column_block_count(block_count);
  record.mutable_extents(0)->add_group_ids(to_integer(kGroupId));
  for (const AttachmentId attachment_id : attachment_ids) {
    pb::AttachmentRecord& attachment = *state.add_attachments();
    attachment.set_attachment_id(to_integer(attachment_id));
    attachment.set_principal(fmt::format("client:node-{}", to_integer(attachment_id)));
    attachment.set_mode(attachment_id == kReader ? pb::ATTACHMENT_MODE_READ_ONLY
                                                 : pb::ATTACHMENT_MODE_SHARED);
    attachment.set_can_read(true);
    attachment.set_can_write(attachment_id != kReader);
  }
  return state;
}

template <typename Confirmations>
bool contains_epoch(const Confirmations& confirmations, uint32_t epoch) {
  return std::ranges::any_of(confirmations, [&](const auto& entry) { return entry.epoch() == epoch; });
}

}  // namespace

void ScriptedTarget::on_message(pb::ControlMessage& message) {
  if (message.has_hello()) {
    message.mutable_leadership()->set_term(1);
    message.mutable_leadership()->set_feature_level(to_integer(feature_level));
    channel->send(message);
  }
  if (message.has_ping()) channel->send(message);
  if (message.has_register_shard()) registration = message.register_shard();
  if (message.has_shard_heartbeat()) heartbeat = message.shard_heartbeat();
  if (message.has_target_update_result()) results.MergeFrom(message.target_update_result());
}

ScriptedCluster::ScriptedCluster(int target_count, uint64_t volume_block_count, uint64_t disk_size_bytes)
    : manager_process(simulation.add_process("manager-1", Role::kManager)),
      client_process(simulation.add_process("clients", Role::kClient)),
      volume(make_volume(kVolumeId, volume_block_count, {kWriter, kSecondWriter, kReader})),
      other_volume(make_volume(kOtherVolumeId, 64, {kOtherVolumeWriter})) {
  listener_ = std::move(*manager_process.get_network().listen(
      kManagerAddress, [this](std::unique_ptr<Stream> stream) { accept_target(std::move(stream)); }));
  for (int index = 0; index < target_count; ++index) {
    ScriptedTarget& target = *targets.emplace_back(std::make_unique<ScriptedTarget>());
    const std::string name = fmt::format("target-{}", index);
    target.process = &simulation.add_process(name, Role::kTarget);
    target.disks.push_back(simulation.create_disk(name + "/drive", disk_size_bytes));
    target.options = {.target_name = name,
                      .cluster_id = "cluster",
                      .listen_address = name + ":1",
                      .manager_addresses = {kManagerAddress},
                      .format_blank_drives = true};
    start_target(index);
  }
}

void ScriptedCluster::accept_target(std::unique_ptr<Stream> stream) {
  const auto target = std::ranges::find_if(
      targets, [&](const auto& other) { return other->options.target_name == stream->get_peer().name; });
  (*target)->channel = std::make_unique<ControlChannel>(manager_process, std::move(stream), **target);
}

void ScriptedCluster::crash_target(int target_index) {
  ScriptedTarget& target = *targets[target_index];
  target.shard.reset();
  target.channel.reset();
  for (const auto& disk : target.disks) disk->lose_power();
  std::erase_if(clients_, [&](const auto& entry) { return entry.first.first == target_index; });
}

void ScriptedCluster::start_target(int target_index) {
  crash_target(target_index);
  ScriptedTarget& target = *targets[target_index];
  target.options.incarnation = simulation.get_random()();
  std::vector<std::unique_ptr<Drive>> drives;
  drives.reserve(target.disks.size());
  for (const auto& disk : target.disks) drives.push_back(disk->open(*target.process));
  target.shard = std::move(*start_target_shard(*target.process, target.process->get_networks(),
                                               std::move(drives), target.options));
  TWINBLOCK_CHECK(simulation.run_until(
      [&] { return target.registration.incarnation() == target.options.incarnation; }, 100s));
}

void ScriptedCluster::send_update(int target_index, const pb::TargetUpdate& update) {
  pb::ControlMessage message;
  *message.mutable_target_update() = update;
  if (const auto& channel = targets[target_index]->channel) channel->send(message);
}

void ScriptedCluster::publish_volume() {
  volume.set_state_version(volume.state_version() + 1);
  pb::TargetUpdate update;
  *update.add_volumes() = volume;
  for (size_t index = 0; index < targets.size(); ++index) send_update(static_cast<int>(index), update);
  simulation.run_for(5ms);
}

void ScriptedCluster::add_live_layer() {
  pb::LayerList& layers = *volume.mutable_volume()->mutable_layers();
  if (layers.segment_stride() == 0) layers.add_layer_numbers(0);
  layers.set_segment_stride(kMinSegmentStride);
  segment.index += kMinSegmentStride;
  layers.add_layer_numbers(segment.index / kMinSegmentStride);
  publish_volume();
}

bool ScriptedCluster::is_volume_confirmed(int target_index) const {
  return std::ranges::any_of(targets[target_index]->results.volumes(), [&](const pb::VolumeVersion& version) {
    return version.volume_id() == to_integer(kVolumeId) && version.state_version() == volume.state_version();
  });
}

void ScriptedCluster::plan_epoch(const std::vector<Member>& members, pb::GroupPhase phase) {
  record.set_group_id(to_integer(kGroupId));
  record.set_epoch(record.epoch() + 1);
  record.set_phase(phase);
  record.clear_replicas();
  for (const Member& member : members) {
    const ScriptedTarget& target = *targets[member.target_index];
    pb::Replica& replica = *record.add_replicas();
    replica.set_drive_uuid(target.registration.drives(0).report().drive_uuid());
    replica.set_target_name(target.options.target_name);
    replica.set_incarnation(target.options.incarnation);
    replica.set_address(target.registration.address());
    replica.set_state(member.join_epoch == 0 ? pb::REPLICA_STATE_IN_SYNC : pb::REPLICA_STATE_SYNCING);
    replica.set_join_epoch(member.join_epoch);
    replica.set_has_version_layers(true);
    replica.set_has_unknown_tail(member.has_unknown_tail);
    replica.set_has_damaged_map(member.has_damaged_map);
    replica.set_is_unproven(member.is_unproven || member.has_unknown_tail);
    replica.set_complete_through_epoch(member.complete_through_epoch);
    replica.set_last_in_sync_epoch(std::max(member.last_in_sync_epoch, member.complete_through_epoch));
    replica.set_is_former(member.is_former);
    replica.mutable_salvage_source()->set_complete_through_epoch(member.complete_through_epoch);
    replica.mutable_salvage_source()->set_continuous_since_epoch(member.continuous_since_epoch);
    if (member.received_epoch == 0) continue;
    pb::EpochInterval& interval = *replica.mutable_salvage_source()->add_received_intervals();
    interval.set_first_epoch(member.received_epoch);
    interval.set_last_epoch(member.received_epoch);
    interval.set_joined_last_epoch(member.joined_last_epoch);
  }
}

void ScriptedCluster::send_install(int target_index) {
  pb::TargetUpdate update;
  *update.add_installs() = record;
  send_update(target_index, update);
}

bool ScriptedCluster::is_install_confirmed(int target_index) const {
  return contains_epoch(targets[target_index]->results.installs(), record.epoch());
}

void ScriptedCluster::activate_epoch(const std::vector<Member>& members, pb::GroupPhase phase) {
  plan_epoch(members, phase);
  for (const Member& member : members) {
    send_install(member.target_index);
    TWINBLOCK_CHECK(simulation.run_until([&] { return is_install_confirmed(member.target_index); }));
    pb::SalvageSource& source =
        *record.mutable_replicas(static_cast<int>(&member - members.data()))->mutable_salvage_source();
    for (const pb::ReplicaWrites& writes : targets[member.target_index]->results.hidden_writes()) {
      if (writes.replica().epoch() == record.epoch())
        *source.mutable_hidden_writes()->mutable_ranges() = writes.ranges();
    }
  }
  pb::TargetUpdate update;
  *update.add_volumes() = volume;
  *update.add_volumes() = other_volume;
  *update.add_activations() = record;
  for (size_t index = 0; index < targets.size(); ++index) send_update(static_cast<int>(index), update);
  for (const Member& member : members) {
    const pb::TargetUpdateResult& results = targets[member.target_index]->results;
    TWINBLOCK_CHECK(
        simulation.run_until([&] { return contains_epoch(results.activations(), record.epoch()); }));
  }
}

void ScriptedCluster::permit_copy(int target_index) {
  pb::TargetUpdate update;
  pb::CopyPermission& permission = *update.add_copy_permissions();
  permission.set_group_id(record.group_id());
  permission.set_epoch(record.epoch());
  send_update(target_index, update);
}

bool ScriptedCluster::wait_for_copy(int target_index, Duration timeout) {
  const pb::ShardHeartbeat& heartbeat = targets[target_index]->heartbeat;
  return simulation.run_until([&] { return contains_epoch(heartbeat.completed_copies(), record.epoch()); },
                              timeout);
}

std::unique_ptr<RawClient> ScriptedCluster::connect(int target_index, PeerIdentity identity) {
  Network& network = client_process.add_network(std::move(identity));
  auto stream =
      simulation.run_task(network.connect(targets[target_index]->registration.address(), kNoDeadline));
  return std::make_unique<RawClient>(client_process, std::move(*stream));
}

RawClient& ScriptedCluster::get_client(int target_index, AttachmentId attachment_id) {
  std::unique_ptr<RawClient>& client = clients_[{target_index, attachment_id}];
  if (client != nullptr && !client->is_closed()) return *client;
  const uint64_t number = to_integer(attachment_id);
  client = connect(target_index, number == 0
                                     ? PeerIdentity{Role::kTarget, targets[target_index]->options.target_name}
                                     : PeerIdentity{Role::kClient, fmt::format("node-{}", number), number});
  return *client;
}

RawRequest ScriptedCluster::make_request(Opcode opcode, AttachmentId attachment_id, uint32_t first_block,
                                         uint32_t block_count) const {
  RawRequest request{{.opcode = opcode,
                      .epoch = Epoch{record.epoch()},
                      .attachment_id = attachment_id,
                      .range = {segment, first_block, block_count}}};
  set_live_layer(request.header, LayerNumber{segment.index / kMinSegmentStride});
  if (attachment_id == kOtherVolumeWriter)
    request.header.range.segment.namespace_id = get_volume_namespace_id(kOtherVolumeId);
  return request;
}

RawRequest ScriptedCluster::make_write(uint32_t first_block, Version version, char fill,
                                       uint32_t block_count) const {
  RawRequest request = make_request(Opcode::kWrite, kWriter, first_block, block_count);
  request.add_run(first_block, block_count, version, fill);
  return request;
}

RawReply ScriptedCluster::call(RawClient& client, const RawRequest& request) {
  return simulation.run_task(client.receive(client.send(request)));
}

RawReply ScriptedCluster::call(int target_index, const RawRequest& request) {
  return call(get_client(target_index, request.header.attachment_id), request);
}

void ScriptedCluster::write(const std::vector<int>& target_indexes, RawRequest request, bool is_settled) {
  for (const int index : target_indexes) TWINBLOCK_CHECK(call(index, request).header.code == ErrorCode::kOk);
  if (!is_settled) return;
  request.header.opcode = Opcode::kSettle;
  request.data.clear();
  for (const int index : target_indexes) get_client(index, request.header.attachment_id).send(request);
  simulation.run_for(300us);
}

std::string ScriptedCluster::read_block(int target_index, uint32_t block) {
  const RawReply reply = call(target_index, make_request(Opcode::kRead, AttachmentId{}, block));
  if (reply.header.code != ErrorCode::kOk) return std::string(get_error_name(reply.header.code));
  if (reply.runs.empty()) return "unwritten";
  const BlockRun& run = reply.runs.front();
  if (run.has_flag(kRunSuspect)) return "suspect";
  if (run.has_flag(kRunTorn)) return "torn";
  if (run.has_flag(kRunDamaged)) return "damaged";
  if (run.has_flag(kRunLost)) return "lost";
  if (run.has_flag(kRunUnwritten)) return "inherited";
  if (run.has_flag(kRunZero)) return run.version == Version{} ? "unwritten" : "zero";
  TWINBLOCK_CHECK(reply.data == std::string(kBlockSize, reply.data.front()));
  return reply.data.substr(0, 1);
}

void ScriptedCluster::corrupt_blocks(int target_index, char fill) {
  sim::Disk& disk = *targets[target_index]->disks.front();
  const std::string pattern(kSectorSize, fill);
  std::string page(kBlockSize, 0);
  for (const uint64_t offset_bytes : disk.list_written_pages()) {
    disk.read_bytes(offset_bytes, std::as_writable_bytes(std::span(page)));
    if (const size_t position = page.find(pattern); position != std::string::npos)
      disk.flip_bit(offset_bytes + position);
  }
}

}  // namespace twinblock::test
