#include "manager/metadata/forked_volumes.h"

#include "protocol/group_record.h"
#include "protocol/volume_layout.h"

namespace twinblock::manager {
namespace {

pb::VolumeRecord replace_layout(pb::VolumeRecord volume, const pb::ReplicaLayout& layout) {
  volume.set_size_bytes(layout.size_bytes());
  *volume.mutable_extents() = layout.extents();
  volume.clear_layers();
  if (layout.has_layers()) *volume.mutable_layers() = layout.layers();
  return volume;
}

// `entries` has ReplicaLayout or ReplicaDescriptor messages.
template <typename Entry>
const Entry* find_replica_entry(const google::protobuf::RepeatedPtrField<Entry>& entries, uint32_t group_id,
                                const std::string& drive_uuid) {
  for (const Entry& entry : entries) {
    for (const pb::GroupEpoch& replica : entry.replicas()) {
      if (replica.group_id() == group_id && replica.drive_uuid() == drive_uuid) return &entry;
    }
  }
  return nullptr;
}

}  // namespace

ForkedVolumes::ForkedVolumes(const ShardInventories& shards,
                             const std::map<uint32_t, pb::StoredGroup>& groups,
                             const UnusedHistories& unused_histories)
    : unused_histories_(unused_histories) {
  for (const auto& [id, shard] : shards) {
    for (const pb::VolumeState& descriptor : shard.volumes->volume_inventory()) {
      descriptors_[{id, descriptor.volume().volume_id()}] = &descriptor;
      if (!descriptor.kept_replicas().empty()) kept_volume_ids_.insert(descriptor.volume().volume_id());
    }
    for (const pb::DriveInventory& drive : shard.registration.drives()) {
      if (!is_readable(drive)) continue;
      for (const pb::ReplicaReport& report : drive.replicas()) {
        const pb::Replica* member =
            find_replica(groups.at(report.group_id()).active(), drive.report().drive_uuid());
        // The volumes arrive with the activation.
        if (member != nullptr && is_in_sync(*member) &&
            report.active_record().epoch() >= member->join_epoch())
          in_sync_replicas_[GroupId{report.group_id()}].push_back({id, member->drive_uuid(), &report});
      }
    }
  }
}

std::span<const ForkedVolumes::ReportedReplica> ForkedVolumes::list_replicas(GroupId group_id) const {
  const auto entry = in_sync_replicas_.find(group_id);
  if (entry == in_sync_replicas_.end()) return {};
  return entry->second;
}

const pb::ReplicaLayout* ForkedVolumes::find_replica_layout(const ReportedReplica& replica,
                                                            uint64_t volume_id) const {
  const auto descriptor = descriptors_.find({replica.shard_id, volume_id});
  if (descriptor == descriptors_.end()) return nullptr;
  return find_replica_entry(descriptor->second->replica_layouts(), replica.report->group_id(),
                            replica.drive_uuid);
}

bool ForkedVolumes::is_excluded(const ReportedReplica& replica, uint64_t volume_id) const {
  const pb::ReplicaLayout* layout = find_replica_layout(replica, volume_id);
  return layout != nullptr && layout->extents().empty() &&
         !retains_volume(replica.report->active_record(), volume_id);
}

bool ForkedVolumes::has_excluded_replica(const pb::VolumeRecord& volume) const {
  return std::ranges::any_of(VolumeLayout(volume).get_group_ids(), [&](GroupId group_id) {
    return std::ranges::any_of(list_replicas(group_id), [&](const ReportedReplica& replica) {
      return is_excluded(replica, volume.volume_id());
    });
  });
}

void ForkedVolumes::restore_layout(pb::VolumeRecord& volume) const {
  for (const VolumeLayout layout(volume); const GroupId group_id : layout.get_group_ids()) {
    if (!unused_histories_.contains(to_integer(group_id))) continue;
    for (const ReportedReplica& replica : list_replicas(group_id)) {
      const pb::ReplicaLayout* own_layout = find_replica_layout(replica, volume.volume_id());
      if (own_layout == nullptr || own_layout->extents().empty()) continue;
      volume = replace_layout(volume, *own_layout);
      return;
    }
  }
}

std::vector<ReportedContent> ForkedVolumes::list_served_contents(const pb::VolumeRecord& volume) const {
  std::vector<ReportedContent> contents;
  for (const VolumeLayout layout(volume); const GroupId group_id : layout.get_group_ids()) {
    for (const ReportedReplica& replica : list_replicas(group_id)) {
      const pb::VolumeState* descriptor = find_descriptor(replica, volume.volume_id());
      if (descriptor == nullptr) continue;
      if (const auto* entry =
              find_replica_entry(descriptor->replica_descriptors(), to_integer(group_id), replica.drive_uuid))
        descriptor = &entry->descriptor_state();
      contents.push_back({descriptor});
    }
  }
  return contents;
}

const pb::VolumeState* ForkedVolumes::find_descriptor(const ReportedReplica& replica,
                                                      uint64_t volume_id) const {
  const auto entry = descriptors_.find({replica.shard_id, volume_id});
  if (entry == descriptors_.end() || is_excluded(replica, volume_id)) return nullptr;
  const auto is_replica = [&](const pb::GroupEpoch& kept) {
    return kept.group_id() == replica.report->group_id() && kept.drive_uuid() == replica.drive_uuid &&
           kept.epoch() == replica.report->installed_epoch();
  };
  const auto& kept_replicas = entry->second->kept_replicas();
  return kept_replicas.empty() || std::ranges::any_of(kept_replicas, is_replica) ? entry->second : nullptr;
}

bool ForkedVolumes::is_forked(const pb::VolumeRecord& volume) const {
  return kept_volume_ids_.contains(volume.volume_id()) || has_unused_history(volume, unused_histories_);
}

ForkOutcome ForkedVolumes::decide_outcome(const pb::VolumeRecord& volume, bool has_recorded_deletion) const {
  bool has_survived_in_fork = false;
  bool is_complete = true;
  for (const VolumeLayout layout(volume); const GroupId group_id : layout.get_group_ids()) {
    // The absent replicas may have applied the deletion.
    if (has_recorded_deletion && list_replicas(group_id).empty()) is_complete = false;
    for (const ReportedReplica& replica : list_replicas(group_id)) {
      const pb::VolumeState* descriptor = find_descriptor(replica, volume.volume_id());
      if (descriptor == nullptr) {
        is_complete &= retains_volume(replica.report->active_record(), volume.volume_id()) &&
                       !has_recorded_deletion && !kept_volume_ids_.contains(volume.volume_id());
      } else if (unused_histories_.contains(to_integer(group_id)) || !descriptor->kept_replicas().empty()) {
        has_survived_in_fork = true;
      }
    }
  }
  if (has_recorded_deletion && !has_survived_in_fork) return ForkOutcome::kDeleted;
  return is_complete ? ForkOutcome::kRestored : ForkOutcome::kUnknown;
}

bool ForkedVolumes::has_segment(const SegmentId& segment) const {
  const auto replicas = list_replicas(segment.group_id);
  return !unused_histories_.contains(to_integer(segment.group_id)) && !replicas.empty() &&
         std::ranges::all_of(replicas, [&](const ReportedReplica& replica) {
           return find_descriptor(replica, to_integer(segment.get_volume_id())) != nullptr;
         });
}

bool ForkedVolumes::are_forked_groups_serving(const pb::VolumeRecord& volume) const {
  const auto is_serving = [](const ReportedReplica& replica) { return replica.report->is_serving(); };
  return std::ranges::all_of(VolumeLayout(volume).get_group_ids(), [&](GroupId group_id) {
    return !unused_histories_.contains(to_integer(group_id)) ||
           std::ranges::any_of(list_replicas(group_id), is_serving);
  });
}

bool has_unused_history(const pb::VolumeRecord& volume, const UnusedHistories& unused_histories) {
  return std::ranges::any_of(VolumeLayout(volume).get_group_ids(), [&](GroupId group_id) {
    return unused_histories.contains(to_integer(group_id));
  });
}

std::map<SegmentId, uint32_t> list_set_aside_segments(const ShardInventories& shards) {
  std::map<SegmentId, uint32_t> block_counts;
  const auto add_segments = [&](const pb::VolumeRecord& volume) {
    for (const BlockRange& range : VolumeLayout(volume).list_all_segments())
      block_counts[range.segment] = std::max(block_counts[range.segment], range.block_count);
  };
  for (const auto& [id, shard] : shards) {
    for (const pb::VolumeState& descriptor : shard.volumes->volume_inventory()) {
      if (descriptor.state_version() == kSetAsideVersion) add_segments(descriptor.volume());
      for (const pb::ReplicaLayout& layout : descriptor.replica_layouts())
        add_segments(replace_layout(descriptor.volume(), layout));
    }
  }
  return block_counts;
}

Status check_retained_segment_count(int segment_count, FeatureLevel feature_level) {
  // A target of release 1.1.0 would not copy them, and its manager would drop the list.
  if (segment_count > 0 && feature_level < FeatureLevel::kLevel3) {
    return make_error(
        ErrorCode::kBusy,
        "a group would have to keep {} segments of the set-aside history, which needs feature level 3; "
        "choose that history and complete the upgrade first, or take out its drives",
        segment_count);
  }
  // They must fit in the record of a replica.
  constexpr int kMaxSegmentCount = 256;
  if (segment_count <= kMaxSegmentCount) return {};
  return make_error(ErrorCode::kBusy,
                    "a group would have to keep {} segments of the set-aside history, and the limit is {}; "
                    "choose that history, or take out its drives",
                    segment_count, kMaxSegmentCount);
}

}  // namespace twinblock::manager
