#include "manager/outbox.h"

namespace twinblock::manager {
namespace {

// A node gets a few deltas at once and then one per interval, so a large failover costs it few messages.
constexpr Duration kDeltaInterval = 100ms;
constexpr int kDeltaBurstCount = 4;
constexpr Duration kDeferralTime = 2s;

}  // namespace

pb::TargetUpdate& Outbox::get_update(Shard& shard) {
  pending_shards_.insert(shard.id);
  state_.request_round();
  return shard.update;
}

void Outbox::send_volume(Shard& shard, Volume& volume) {
  if (volume.stored.is_being_created()) return;
  uint64_t& sent_version = volume.shard_versions[shard.id].sent;
  if (sent_version == volume.get_version()) return;
  sent_version = volume.get_version();
  if (std::exchange(volume.encoded_version, sent_version) != sent_version) {
    volume.encoded_state = volume.get_state().SerializeAsString();
  }
  // On the wire this equals add_volumes(). It saves a deep copy for each of the volume's shards.
  pb::TargetUpdate::GetReflection()
      ->MutableUnknownFields(&get_update(shard))
      ->AddLengthDelimited(pb::TargetUpdate::kVolumesFieldNumber, volume.encoded_state);
}

void Outbox::send_revocations(Shard& shard) {
  if (!state_.revoked_serials.values().empty()) fill_revocations(*get_update(shard).mutable_revocations());
}

void Outbox::fill_revocations(pb::CredentialRevocations& revocations) const {
  *revocations.mutable_certificate_serials() = state_.revoked_serials.values();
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
  volume.stored.set_announced_version(volume.get_version());
  for (const Attachment* attachment : volume.attachments) {
    Node* node = attachment->node;
    if (node != nullptr && node->changed_volumes.insert(volume.get_id()).second) send_delta(*node);
  }
}

void Outbox::send_reply(ReplyCallback callback, pb::ControlMessage reply) {
  batch_.replies.emplace_back(std::move(callback), std::move(reply));
  state_.request_round();
}

pb::TopologyDelta Outbox::take_delta(Node& node) {
  pb::TopologyDelta delta;
  for (const GroupId id : std::exchange(node.changed_groups, {})) {
    if (const Group& group = state_.groups.at(id); group.active.epoch() != 0)
      *delta.add_groups() = group.active;
  }
  for (const VolumeId id : std::exchange(node.changed_volumes, {})) {
    if (const Volume* volume = state_.find_volume(to_integer(id))) *delta.add_volumes() = volume->get_state();
  }
  for (const AttachmentId id : std::exchange(node.fenced_attachments, {})) {
    delta.add_fenced_attachment_ids(to_integer(id));
  }
  if (std::exchange(node.needs_revocations, false)) fill_revocations(*delta.mutable_revocations());
  return delta;
}

MessageBatch Outbox::take_batch() {
  const uint64_t revision = state_.cluster.revision();
  for (const SessionId id : std::exchange(pending_shards_, {})) {
    const auto entry = state_.shards.find(id);
    if (entry == state_.shards.end()) continue;
    Shard& shard = entry->second;
    shard.update.set_metadata_revision(revision);
    shard.sent_revision = shard.target->sent_revision = revision;
    for (Drive* drive : shard.drives) drive->sent_revision = revision;
    batch_.messages.emplace_back(id, pb::ControlMessage())
        .second.mutable_target_update()
        ->Swap(&shard.update);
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
    *batch_.messages.emplace_back(id, pb::ControlMessage()).second.mutable_topology_delta() =
        take_delta(node);
    return true;
  });
  return std::exchange(batch_, {});
}

}  // namespace twinblock::manager
