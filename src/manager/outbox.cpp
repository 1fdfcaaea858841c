#include "manager/outbox.h"

#include <google/protobuf/io/coded_stream.h>

#include <array>

namespace twinblock::manager {
namespace {

// A node gets a few deltas at once and then one per interval, so a large failover costs it few messages.
constexpr Duration kDeltaInterval = 100ms;
constexpr int kDeltaBurstCount = 4;
constexpr Duration kDeferralTime = 2s;

// Records are encoded once and sent as bytes, because copying and freeing their many strings for each peer
// took half of the manager's time (journal/leader-failover.md).
void append_field(std::string& fields, uint32_t field_number, std::string_view encoded_message) {
  using google::protobuf::io::CodedOutputStream;
  constexpr uint32_t kLengthDelimitedWireType = 2;
  std::array<uint8_t, 10> header{};
  uint8_t* end =
      CodedOutputStream::WriteTagToArray(field_number << 3 | kLengthDelimitedWireType, header.data());
  end = CodedOutputStream::WriteVarint32ToArray(encoded_message.size(), end);
  fields.append(header.data(), end).append(encoded_message);
}

// The receiver's parser merges `fields` into the body with this field number.
void add_body_fields(pb::ControlMessage& message, int body_field_number, std::string fields) {
  if (fields.empty()) return;
  *pb::ControlMessage::GetReflection()->MutableUnknownFields(&message)->AddLengthDelimited(
      body_field_number) = std::move(fields);
}

const std::string& get_encoded_state(Volume& volume) {
  if (std::exchange(volume.encoded_version, volume.get_version()) != volume.get_version())
    volume.encoded_state = volume.get_state().SerializeAsString();
  return volume.encoded_state;
}

void add_standby_shards(const Volume& volume, pb::AttachReply& reply) {
  boost::container::flat_set<const Target*> listed_targets;
  for (const Group* group : volume.groups) {
    for (const Group::DriveAllocation& allocation : group->allocations) {
      const Target& target = *allocation.drive->target;
      if (target.shards.size() < 2 || !allocation.drive->is_placeable() ||
          !listed_targets.insert(&target).second)
        continue;
      for (const auto& [index, shard] : target.shards) {
        pb::Replica& standby = *reply.add_standby_shards();
        standby.set_target_name(target.get_name());
        standby.set_address(shard->address);
      }
    }
  }
}

}  // namespace

pb::ControlMessage make_attach_reply(AttachmentId id, Volume& volume) {
  std::string fields;
  append_field(fields, pb::AttachReply::kVolumeFieldNumber, get_encoded_state(volume));
  for (const Group* group : volume.groups)
    append_field(fields, pb::AttachReply::kGroupsFieldNumber, group->encoded_active);
  pb::ControlMessage reply;
  reply.mutable_attach_reply()->set_attachment_id(to_integer(id));
  add_standby_shards(volume, *reply.mutable_attach_reply());
  add_body_fields(reply, pb::ControlMessage::kAttachReplyFieldNumber, std::move(fields));
  return reply;
}

pb::TargetUpdate& Outbox::get_update(Shard& shard) {
  pending_shards_.insert(shard.id);
  state_.request_round();
  return shard.update;
}

void Outbox::send_volume(Shard& shard, Volume& volume) {
  if (volume.stored->is_being_created()) return;
  uint64_t& sent_version = state_.get_shard_versions(volume, shard.id).sent;
  if (sent_version == volume.get_version()) return;
  sent_version = volume.get_version();
  get_update(shard);
  append_field(shard.encoded_volumes, pb::TargetUpdate::kVolumesFieldNumber, get_encoded_state(volume));
}

void Outbox::send_revocations(Shard& shard) {
  if (!state_.revoked_serials->values().empty()) fill_revocations(*get_update(shard).mutable_revocations());
}

void Outbox::fill_revocations(pb::CredentialRevocations& revocations) const {
  *revocations.mutable_certificate_serials() = state_.revoked_serials->values();
}

void Outbox::send_delta(Node& node) {
  pending_nodes_.insert(node.id);
  state_.request_round();
}

void Outbox::notify_subscribers(const Group& group, bool is_urgent) {
  if (deferred_nodes_.empty()) deferral_deadline_ = state_.get_time() + kDeferralTime;
  for (const auto& [id, volume] : group.volumes) {
    for (const Attachment* attachment : volume->attachments) {
      Node* node = attachment->node;
      if (node == nullptr) continue;
      node->changed_groups.insert(group.get_id());
      if (is_urgent) {
        send_delta(*node);
      } else {
        deferred_nodes_.insert(node->id);
      }
    }
  }
}

void Outbox::notify_subscribers(Volume& volume) {
  state_.edit_volume(volume).set_announced_version(volume.get_version());
  for (const Attachment* attachment : volume.attachments) {
    Node* node = attachment->node;
    if (node != nullptr && node->changed_volumes.insert(volume.get_id()).second) send_delta(*node);
  }
}

void Outbox::send_reply(ReplyCallback callback, pb::ControlMessage reply) {
  batch_.replies.emplace_back(std::move(callback), std::move(reply));
  state_.request_round();
}

pb::ControlMessage Outbox::take_delta(Node& node) {
  pb::ControlMessage message;
  pb::TopologyDelta& delta = *message.mutable_topology_delta();
  std::string fields;
  for (const GroupId id : std::exchange(node.changed_groups, {})) {
    if (const Group& group = state_.groups.at(id); group.get_active().epoch() != 0)
      append_field(fields, pb::TopologyDelta::kGroupsFieldNumber, group.encoded_active);
  }
  for (const VolumeId id : std::exchange(node.changed_volumes, {})) {
    if (const Volume* volume = state_.find_volume(to_integer(id))) *delta.add_volumes() = volume->get_state();
  }
  for (const AttachmentId id : std::exchange(node.fenced_attachments, {})) {
    delta.add_fenced_attachment_ids(to_integer(id));
  }
  if (std::exchange(node.needs_revocations, false)) fill_revocations(*delta.mutable_revocations());
  add_body_fields(message, pb::ControlMessage::kTopologyDeltaFieldNumber, std::move(fields));
  return message;
}

void Outbox::hold_deletions() {
  if (state_.get_feature_level() < FeatureLevel::kLevel2) return;
  for (const SessionId id : pending_shards_) {
    const auto entry = state_.shards.find(id);
    if (entry == state_.shards.end()) continue;
    pb::TargetUpdate& update = entry->second.update;
    if (update.deleted_volume_ids().empty() && update.replica_deletions().empty() &&
        !update.has_recorded_deletions() && update.recorded_deletion_ids().empty()) {
      continue;
    }
    held_deletions_.push_back({.revision = state_.request_majority(), .shard_id = id});
    pb::TargetUpdate& held = held_deletions_.back().update;
    held.mutable_deleted_volume_ids()->Swap(update.mutable_deleted_volume_ids());
    held.mutable_replica_deletions()->Swap(update.mutable_replica_deletions());
    held.mutable_recorded_deletion_ids()->Swap(update.mutable_recorded_deletion_ids());
    held.set_allocated_recorded_deletions(update.release_recorded_deletions());
  }
}

pb::ControlMessage& Outbox::add_update_to_batch(Shard& shard, pb::TargetUpdate& update) {
  const uint64_t revision = state_.cluster->revision();
  update.set_metadata_revision(revision);
  update.set_metadata_term_id(state_.term_id);
  shard.sent_revision = shard.target->sent_revision = revision;
  for (Drive* drive : shard.drives) drive->sent_revision = revision;
  pb::ControlMessage& message = batch_.messages.emplace_back(shard.id, pb::ControlMessage()).second;
  message.mutable_target_update()->Swap(&update);
  return message;
}

MessageBatch Outbox::take_batch() {
  std::erase_if(held_deletions_, [&](HeldDeletions& held) {
    const auto entry = state_.shards.find(held.shard_id);
    if (entry == state_.shards.end()) return true;
    if (!state_.is_on_majority(held.revision)) return false;
    add_update_to_batch(entry->second, held.update);
    return true;
  });
  for (const SessionId id : std::exchange(pending_shards_, {})) {
    const auto entry = state_.shards.find(id);
    if (entry == state_.shards.end()) continue;
    Shard& shard = entry->second;
    add_body_fields(add_update_to_batch(shard, shard.update), pb::ControlMessage::kTargetUpdateFieldNumber,
                    std::exchange(shard.encoded_volumes, {}));
  }
  const TimePoint now = state_.get_time();
  if (now >= deferral_deadline_) pending_nodes_.merge(std::exchange(deferred_nodes_, {}));
  std::erase_if(pending_nodes_, [&](SessionId id) {
    const auto entry = state_.nodes.find(id);
    if (entry == state_.nodes.end()) return true;
    Node& node = entry->second;
    if (node.rate_limit_time > now) return false;
    deferred_nodes_.erase(id);
    node.rate_limit_time =
        std::max(node.rate_limit_time, now - (kDeltaBurstCount - 1) * kDeltaInterval) + kDeltaInterval;
    batch_.messages.emplace_back(id, take_delta(node));
    return true;
  });
  return std::exchange(batch_, {});
}

}  // namespace twinblock::manager
