#include "target/replica_layouts.h"

#include <algorithm>

#include "protocol/group_record.h"
#include "target/replica.h"
#include "target/target_drive.h"

namespace twinblock {
namespace {

// The values have no replicas.
using LayoutsByGroup = std::map<GroupId, pb::ReplicaLayout>;

constexpr auto kIsSameMessage = [](const auto& left, const auto& right) {
  return left.SerializeAsString() == right.SerializeAsString();
};

LayoutsByGroup decode_layouts(const pb::VolumeState& descriptor) {
  LayoutsByGroup layouts;
  for (const pb::ReplicaLayout& layout : descriptor.replica_layouts()) {
    for (const pb::GroupEpoch& replica : layout.replicas())
      (layouts[GroupId{replica.group_id()}] = layout).clear_replicas();
  }
  return layouts;
}

void encode_layouts(const LayoutsByGroup& layouts, const TargetDrive& drive, pb::VolumeState& descriptor) {
  descriptor.clear_replica_layouts();
  std::map<std::string, pb::ReplicaLayout*> entries;  // By the encoded layout.
  for (const auto& [group_id, layout] : layouts) {
    pb::ReplicaLayout*& entry = entries[layout.SerializeAsString()];
    if (entry == nullptr) entry = &(*descriptor.add_replica_layouts() = layout);
    pb::GroupEpoch& replica = *entry->add_replicas();
    replica.set_group_id(to_integer(group_id));
    replica.set_drive_uuid(drive.get_store().get_identity().drive_uuid);
  }
}

// Within one history, a resize only appends extents.
bool is_extension_of(const pb::VolumeRecord& volume, const pb::VolumeRecord& previous) {
  return volume.size_bytes() >= previous.size_bytes() &&
         std::ranges::mismatch(previous.extents(), volume.extents(), kIsSameMessage).in1 ==
             previous.extents().end();
}

}  // namespace

pb::VolumeState add_replica_layouts(pb::VolumeState descriptor, const std::optional<pb::VolumeState>& stored,
                                    const TargetDrive& drive, bool is_in_force) {
  LayoutsByGroup layouts = stored ? decode_layouts(*stored) : LayoutsByGroup();
  if (!stored || !is_extension_of(descriptor.volume(), stored->volume())) {
    const VolumeLayout volume_layout(stored ? stored->volume() : descriptor.volume());
    for (const GroupId group_id : volume_layout.get_group_ids()) {
      const Replica* replica = drive.find_replica(group_id);
      if (replica == nullptr || (is_in_force && replica->is_member())) continue;
      const auto [entry, is_new] = layouts.try_emplace(group_id);
      if (!is_new || !stored) continue;
      entry->second.set_size_bytes(stored->volume().size_bytes());
      *entry->second.mutable_extents() = stored->volume().extents();
    }
  }
  // An activation puts the replica in the history of `descriptor`.
  std::erase_if(layouts, [&](const auto& entry) {
    const Replica* replica = drive.find_replica(entry.first);
    return replica == nullptr || !replica->is_stored() ||
           (is_in_force && replica->is_member() &&
            Epoch{replica->get_active_record().epoch()} == replica->get_installed_epoch());
  });
  encode_layouts(layouts, drive, descriptor);
  return descriptor;
}

void exclude_replica(pb::VolumeState& stored, GroupId group_id, const TargetDrive& drive) {
  LayoutsByGroup layouts = decode_layouts(stored);
  layouts[group_id].Clear();
  encode_layouts(layouts, drive, stored);
}

bool holds_unknown_volume(const pb::GroupRecord& group, const TargetDrive& drive,
                          const VolumeTable& volumes) {
  const GroupId group_id{group.group_id()};
  return std::ranges::any_of(volumes.get_unknown_ids(), [&](VolumeId volume_id) {
    const std::optional<pb::VolumeState> stored = drive.load_descriptor(volume_id);
    if (!stored || retains_volume(group, to_integer(volume_id))) return false;
    const LayoutsByGroup layouts = decode_layouts(*stored);
    if (const auto entry = layouts.find(group_id); entry != layouts.end())
      return !entry->second.extents().empty();
    return std::ranges::binary_search(VolumeLayout(stored->volume()).get_group_ids(), group_id);
  });
}

bool have_same_replica_layouts(const pb::VolumeState& left, const pb::VolumeState& right) {
  return std::ranges::equal(left.replica_layouts(), right.replica_layouts(), kIsSameMessage);
}

}  // namespace twinblock
