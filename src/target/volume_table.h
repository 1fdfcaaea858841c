// The volume states that this incarnation has received from the manager: the input of T1.
#pragma once

#include <boost/container/flat_set.hpp>
#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <memory>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "protocol/range_lock.h"
#include "target/layers/layer_admission.h"
#include "target/recovery/replica_context.h"

namespace twinblock {

struct VolumeEntry {
  VolumeLayout layout;
  pb::VolumeState descriptor;  // The state without its attachments, as drives store it.
  std::vector<AttachmentId> attachment_ids;
  std::string serialized_state;  // With the attachments, for a manager that has lost its metadata.
  LayerAdmission layers;
  uint32_t attach_count = 0;
};

// A request reads only this entry, which fits in one cache line with its key.
struct AttachmentEntry {
  VolumeId volume_id{};
  bool is_read_only = false;
  bool can_read = false;
  bool can_write = false;
  bool is_preempted = false;
  uint32_t access_generation = 0;
  uint64_t connection_id = 0;  // That used the attachment last (F2). Its principal has been checked.
  std::unique_ptr<const std::string> principal;
  bool was_used_by_former_principal = false;
  bool is_layered = false;  // Of its volume.

  bool was_used() const { return connection_id != 0 || was_used_by_former_principal; }
};

class VolumeTable final : public VolumeCatalog {
 public:
  struct Change {
    bool is_descriptor_changed = false;
    bool is_attachment_list_changed = false;
    // Fenced, or left with less access. Their locks must be dropped and their admitted IO must finish.
    std::vector<AttachmentId> restricted_ids;
  };

  // Ignores a state that is not newer than the one in force. A state of a deleted volume comes only from a
  // manager that has rebuilt its metadata, and restores the volume.
  Change apply_state(const pb::VolumeState& state);
  void delete_volume(VolumeId volume_id);
  // The volume is then as unknown as before its first state.
  void erase_volume(VolumeId volume_id);
  // M6. Erases the volume, and lists it as unknown until it gets a state or is deleted.
  void mark_volume_unknown(VolumeId volume_id);
  const std::set<VolumeId>& get_unknown_ids() const { return unknown_ids_; }
  // How often a volume with a state has become unknown.
  uint64_t get_unknown_transition_count() const { return unknown_transition_count_; }

  const VolumeEntry* find_volume(VolumeId volume_id) const;
  // Precondition: the volume exists.
  LayerAdmission& get_layer_admission(VolumeId volume_id) { return volumes_.at(volume_id).layers; }
  AttachmentEntry* find_attachment(AttachmentId attachment_id) {
    const auto entry = attachments_.find(attachment_id);
    return entry == attachments_.end() ? nullptr : &entry->second;
  }
  std::span<const AttachmentId> list_attachments_with_tag(HolderTag tag) const;
  // Returns 0 if the volume is unknown or has no such segment.
  uint32_t get_block_count(const SegmentId& segment) {
    const auto entry = segment_block_counts_.find(segment);
    return entry == segment_block_counts_.end() ? look_up_block_count(segment) : entry->second;
  }
  bool is_deleted(VolumeId volume_id) const { return deleted_ids_.contains(volume_id); }
  const auto& get_deleted_ids() const { return deleted_ids_; }
  const std::map<VolumeId, VolumeEntry>& get_volumes() const { return volumes_; }

  const std::set<VolumeId>& get_volume_ids(GroupId group_id) const override;
  const VolumeLayout* find_layout(VolumeId volume_id) const override;
  uint64_t get_size_bytes(VolumeId volume_id) const override;
  std::vector<BlockRange> list_segments(GroupId group_id) const override;

 private:
  uint32_t look_up_block_count(const SegmentId& segment);
  void unlink_layout(VolumeId volume_id, const VolumeLayout& layout);
  void erase_attachment(AttachmentId attachment_id);

  std::map<VolumeId, VolumeEntry> volumes_;
  boost::unordered_flat_map<AttachmentId, AttachmentEntry> attachments_;
  boost::unordered_flat_map<HolderTag, boost::container::small_vector<AttachmentId, 1>> ids_by_tag_;
  // The segments that requests have used. Their sizes never change, and the layout costs three cache misses.
  boost::unordered_flat_map<SegmentId, uint32_t> segment_block_counts_;
  std::map<GroupId, std::set<VolumeId>> group_volume_ids_;
  boost::container::flat_set<VolumeId> deleted_ids_;
  std::set<VolumeId> unknown_ids_;
  uint64_t unknown_transition_count_ = 0;
};

// Whether both describe the same volume record and reservation.
bool is_same_descriptor(const pb::VolumeState& left, const pb::VolumeState& right);

}  // namespace twinblock
