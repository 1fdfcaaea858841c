#include "target/volume_table.h"

#include <algorithm>

namespace twinblock {

bool is_same_descriptor(const pb::VolumeState& left, const pb::VolumeState& right) {
  return left.volume().SerializeAsString() == right.volume().SerializeAsString() &&
         left.reservation().SerializeAsString() == right.reservation().SerializeAsString() &&
         left.kept_replicas().empty() == right.kept_replicas().empty();
}

VolumeTable::Change VolumeTable::apply_state(const pb::VolumeState& state) {
  const VolumeId volume_id{state.volume().volume_id()};
  const VolumeEntry* previous = find_volume(volume_id);
  if (previous != nullptr && previous->descriptor.state_version() >= state.state_version()) return {};
  deleted_ids_.erase(volume_id);
  unknown_ids_.erase(volume_id);
  Change change{.is_descriptor_changed =
                    previous == nullptr || !is_same_descriptor(previous->descriptor, state)};
  if (previous == nullptr) volumes_.emplace(volume_id, VolumeEntry{VolumeLayout(state.volume())});
  VolumeEntry& volume = volumes_.at(volume_id);
  if (change.is_descriptor_changed) {
    if (previous != nullptr) {
      // The record of another history can lack extents of this one.
      unlink_layout(volume_id, volume.layout);
      volume.layout = VolumeLayout(state.volume());
    }
    volume.layers.update_layers(volume.layout.get_layers());
    for (const GroupId group_id : volume.layout.get_group_ids())
      group_volume_ids_[group_id].insert(volume_id);
    *volume.descriptor.mutable_volume() = state.volume();
    *volume.descriptor.mutable_reservation() = state.reservation();
  }
  volume.serialized_state = state.SerializeAsString();
  volume.attach_count = state.attach_count();
  volume.descriptor.set_state_version(state.state_version());
  volume.descriptor.set_last_attachment_id(state.last_attachment_id());

  std::vector<AttachmentId> attachment_ids;
  for (const pb::AttachmentRecord& record : state.attachments()) {
    const AttachmentId attachment_id = attachment_ids.emplace_back(AttachmentId{record.attachment_id()});
    const auto [position, is_new] = attachments_.try_emplace(attachment_id);
    if (is_new) ids_by_tag_[get_holder_tag(attachment_id)].push_back(attachment_id);
    AttachmentEntry& entry = position->second;
    if (!is_new && ((entry.can_read && !record.can_read()) || (entry.can_write && !record.can_write()) ||
                    entry.access_generation != record.access_generation())) {
      change.restricted_ids.push_back(attachment_id);
    }
    // A node that resumes an attachment may have another credential.
    if (is_new || *entry.principal != record.principal())
      entry = {.volume_id = volume_id,
               .principal = std::make_unique<std::string>(record.principal()),
               .was_used_by_former_principal = entry.was_used()};
    entry.is_read_only = record.mode() == pb::ATTACHMENT_MODE_READ_ONLY;
    entry.is_layered = volume.layout.get_layers().is_layered();
    entry.can_read = record.can_read();
    entry.can_write = record.can_write();
    entry.is_preempted = record.is_preempted();
    entry.access_generation = record.access_generation();
  }
  std::ranges::sort(attachment_ids);
  for (const AttachmentId attachment_id : volume.attachment_ids) {
    if (std::ranges::binary_search(attachment_ids, attachment_id)) continue;
    erase_attachment(attachment_id);
    change.restricted_ids.push_back(attachment_id);
  }
  change.is_attachment_list_changed = volume.attachment_ids != attachment_ids;
  volume.attachment_ids = std::move(attachment_ids);
  return change;
}

void VolumeTable::delete_volume(VolumeId volume_id) {
  unknown_ids_.erase(volume_id);
  deleted_ids_.insert(volume_id);
  // A metadata recovery finds the older ones in the DeletionRecords.
  constexpr size_t kMaxDeletedIdCount = 65536;
  if (deleted_ids_.size() > kMaxDeletedIdCount) deleted_ids_.erase(deleted_ids_.begin());
  erase_volume(volume_id);
}

void VolumeTable::mark_volume_unknown(VolumeId volume_id) {
  unknown_ids_.insert(volume_id);
  unknown_transition_count_ += volumes_.count(volume_id);
  erase_volume(volume_id);
}

void VolumeTable::erase_volume(VolumeId volume_id) {
  auto node = volumes_.extract(volume_id);
  if (node.empty()) return;
  unlink_layout(volume_id, node.mapped().layout);
  for (const AttachmentId attachment_id : node.mapped().attachment_ids) erase_attachment(attachment_id);
}

void VolumeTable::unlink_layout(VolumeId volume_id, const VolumeLayout& layout) {
  for (const GroupId group_id : layout.get_group_ids()) {
    std::set<VolumeId>& volume_ids = group_volume_ids_[group_id];
    volume_ids.erase(volume_id);
    if (volume_ids.empty()) group_volume_ids_.erase(group_id);
  }
  for (const BlockRange& range : layout.list_all_segments()) {
    segment_block_counts_.erase(range.segment);
  }
}

void VolumeTable::erase_attachment(AttachmentId attachment_id) {
  if (attachments_.erase(attachment_id) == 0) return;
  const auto entry = ids_by_tag_.find(get_holder_tag(attachment_id));
  entry->second.erase(std::ranges::find(entry->second, attachment_id));
  if (entry->second.empty()) ids_by_tag_.erase(entry);
}

std::span<const AttachmentId> VolumeTable::list_attachments_with_tag(HolderTag tag) const {
  const auto entry = ids_by_tag_.find(tag);
  if (entry == ids_by_tag_.end()) return {};
  return {entry->second.data(), entry->second.size()};
}

uint32_t VolumeTable::look_up_block_count(const SegmentId& segment) {
  const VolumeLayout* layout = find_layout(segment.get_volume_id());
  const std::optional<BlockRange> range = layout == nullptr ? std::nullopt : layout->find_segment(segment);
  return range ? segment_block_counts_[segment] = range->block_count : 0;
}

const VolumeEntry* VolumeTable::find_volume(VolumeId volume_id) const {
  const auto entry = volumes_.find(volume_id);
  return entry == volumes_.end() ? nullptr : &entry->second;
}

const std::set<VolumeId>& VolumeTable::get_volume_ids(GroupId group_id) const {
  static const std::set<VolumeId> kNoVolumeIds;
  const auto entry = group_volume_ids_.find(group_id);
  return entry == group_volume_ids_.end() ? kNoVolumeIds : entry->second;
}

const VolumeLayout* VolumeTable::find_layout(VolumeId volume_id) const {
  const VolumeEntry* volume = find_volume(volume_id);
  return volume == nullptr ? nullptr : &volume->layout;
}

uint64_t VolumeTable::get_size_bytes(VolumeId volume_id) const {
  const VolumeEntry* volume = find_volume(volume_id);
  return volume == nullptr ? 0 : volume->descriptor.volume().size_bytes();
}

std::vector<BlockRange> VolumeTable::list_segments(GroupId group_id) const {
  std::vector<BlockRange> segments;
  for (const VolumeId volume_id : get_volume_ids(group_id)) {
    const std::vector<BlockRange> volume_segments = volumes_.at(volume_id).layout.list_segments(group_id);
    segments.insert(segments.end(), volume_segments.begin(), volume_segments.end());
  }
  return segments;
}

}  // namespace twinblock
