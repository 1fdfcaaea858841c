#include "target/replica_layouts.h"

#include <algorithm>

#include "protocol/group_record.h"
#include "target/replica.h"
#include "target/target_drive.h"

namespace twinblock {
namespace {

// The values are ReplicaLayout or ReplicaDescriptor messages without replicas.
template <typename Entry>
using EntriesByGroup = std::map<GroupId, Entry>;
template <typename Entry>
using EntryList = google::protobuf::RepeatedPtrField<Entry>;

constexpr auto kIsSameMessage = [](const auto& left, const auto& right) {
  return left.SerializeAsString() == right.SerializeAsString();
};

template <typename Entry>
EntriesByGroup<Entry> decode_entries(const EntryList<Entry>& list) {
  EntriesByGroup<Entry> entries;
  for (const Entry& entry : list) {
    for (const pb::GroupEpoch& replica : entry.replicas())
      (entries[GroupId{replica.group_id()}] = entry).clear_replicas();
  }
  return entries;
}

template <typename Entry>
void encode_entries(const EntriesByGroup<Entry>& entries, const TargetDrive& drive, EntryList<Entry>& list) {
  list.Clear();
  std::map<std::string, Entry*> shared_entries;  // By the encoded value.
  for (const auto& [group_id, value] : entries) {
    Entry*& entry = shared_entries[value.SerializeAsString()];
    if (entry == nullptr) entry = &(*list.Add() = value);
    pb::GroupEpoch& replica = *entry->add_replicas();
    replica.set_group_id(to_integer(group_id));
    replica.set_drive_uuid(drive.get_store().get_identity().drive_uuid);
  }
}

pb::ReplicaLayout make_replica_layout(const pb::VolumeRecord& volume) {
  pb::ReplicaLayout layout;
  layout.set_size_bytes(volume.size_bytes());
  *layout.mutable_extents() = volume.extents();
  if (volume.has_layers()) *layout.mutable_layers() = volume.layers();
  return layout;
}

pb::ReplicaDescriptor make_replica_descriptor(const pb::VolumeState& stored) {
  pb::ReplicaDescriptor entry;
  pb::VolumeState& state = *entry.mutable_descriptor_state();
  *state.mutable_volume() = stored.volume();
  *state.mutable_reservation() = stored.reservation();
  state.set_state_version(stored.state_version());
  return entry;
}

// Within one history, a resize only appends extents, and a layer list only advances.
bool is_extension_of(const pb::VolumeRecord& volume, const pb::VolumeRecord& previous) {
  return volume.size_bytes() >= previous.size_bytes() &&
         !LayerList(volume.layers()).merge(LayerList(previous.layers())) &&
         std::ranges::mismatch(previous.extents(), volume.extents(), kIsSameMessage).in1 ==
             previous.extents().end();
}

}  // namespace

pb::VolumeState add_replica_layouts(pb::VolumeState descriptor, const std::optional<pb::VolumeState>& stored,
                                    const TargetDrive& drive, bool is_in_force) {
  const pb::VolumeState& previous = stored ? *stored : pb::VolumeState::default_instance();
  auto layouts = decode_entries(previous.replica_layouts());
  auto descriptors = decode_entries(previous.replica_descriptors());
  const bool is_content_replaced = stored && !is_same_descriptor(previous, descriptor);
  if (!stored || is_content_replaced) {
    const bool is_layout_replaced = !stored || !is_extension_of(descriptor.volume(), previous.volume());
    const VolumeLayout volume_layout(stored ? previous.volume() : descriptor.volume());
    for (const GroupId group_id : volume_layout.get_group_ids()) {
      const Replica* replica = drive.find_replica(group_id);
      if (replica == nullptr || (is_in_force && replica->is_member())) continue;
      if (is_layout_replaced) layouts.try_emplace(group_id, make_replica_layout(previous.volume()));
      if (is_content_replaced) descriptors.try_emplace(group_id, make_replica_descriptor(previous));
    }
  }
  // An activation puts the replica in the history of `descriptor`.
  const auto is_obsolete = [&](const auto& entry) {
    const Replica* replica = drive.find_replica(entry.first);
    return replica == nullptr || !replica->is_stored() ||
           (is_in_force && replica->is_member() &&
            Epoch{replica->get_active_record().epoch()} == replica->get_installed_epoch());
  };
  std::erase_if(layouts, is_obsolete);
  std::erase_if(descriptors, is_obsolete);
  encode_entries(layouts, drive, *descriptor.mutable_replica_layouts());
  encode_entries(descriptors, drive, *descriptor.mutable_replica_descriptors());
  return descriptor;
}

void exclude_replica(pb::VolumeState& stored, GroupId group_id, const TargetDrive& drive) {
  auto layouts = decode_entries(stored.replica_layouts());
  layouts[group_id].Clear();
  encode_entries(layouts, drive, *stored.mutable_replica_layouts());
}

bool holds_unknown_volume(const pb::GroupRecord& group, const TargetDrive& drive,
                          const VolumeTable& volumes) {
  const GroupId group_id{group.group_id()};
  return std::ranges::any_of(volumes.get_unknown_ids(), [&](VolumeId volume_id) {
    const std::optional<pb::VolumeState> stored = drive.load_descriptor(volume_id);
    if (!stored || retains_volume(group, to_integer(volume_id))) return false;
    const auto layouts = decode_entries(stored->replica_layouts());
    if (const auto entry = layouts.find(group_id); entry != layouts.end())
      return !entry->second.extents().empty();
    return std::ranges::binary_search(VolumeLayout(stored->volume()).get_group_ids(), group_id);
  });
}

bool have_same_replica_layouts(const pb::VolumeState& left, const pb::VolumeState& right) {
  return std::ranges::equal(left.replica_layouts(), right.replica_layouts(), kIsSameMessage) &&
         std::ranges::equal(left.replica_descriptors(), right.replica_descriptors(), kIsSameMessage);
}

}  // namespace twinblock
