// M6. A volume can exist in only one history of its groups, because the other has created or deleted it. A
// replica of the other history would return zeros for it, and a deletion would erase the only copy.
#pragma once

#include "manager/metadata/content_selection.h"
#include "manager/metadata/diverged_groups.h"

namespace twinblock::manager {

enum class ForkOutcome : uint8_t {
  kRestored,  // The chosen history has it in all its groups.
  kUnknown,   // It is not served, and its blocks are kept. See volumes/volume_deletions.h.
  kDeleted,
};

class ForkedVolumes {
 public:
  // `shards` lacks the reports of `unused_histories`, and `groups` has the newest record of the others.
  ForkedVolumes(const ShardInventories& shards, const std::map<uint32_t, pb::StoredGroup>& groups,
                const UnusedHistories& unused_histories);

  // Whether one of its groups has two histories, or diverged replicas have kept it through a deletion.
  bool is_forked(const pb::VolumeRecord& volume) const;
  // Gives `volume` the layout of the chosen history, if the other one has replaced its descriptor.
  void restore_layout(pb::VolumeRecord& volume) const;
  // The descriptors that the in_sync replicas of the chosen history have served.
  std::vector<ReportedContent> list_served_contents(const pb::VolumeRecord& volume) const;
  // Whether a descriptor shows that an in_sync replica has never held the volume.
  bool has_excluded_replica(const pb::VolumeRecord& volume) const;
  ForkOutcome decide_outcome(const pb::VolumeRecord& volume, bool has_recorded_deletion) const;
  // Whether the chosen history of its group has the blocks of a set-aside `segment`.
  bool has_segment(const SegmentId& segment) const;
  // Otherwise its attachments may have used the other history.
  bool are_forked_groups_serving(const pb::VolumeRecord& volume) const;

 private:
  struct ReportedReplica {
    SessionId shard_id{};
    std::string drive_uuid;
    const pb::ReplicaReport* report = nullptr;
  };

  std::span<const ReportedReplica> list_replicas(GroupId group_id) const;
  const pb::ReplicaLayout* find_replica_layout(const ReportedReplica& replica, uint64_t volume_id) const;
  bool is_excluded(const ReportedReplica& replica, uint64_t volume_id) const;
  // Null unless the descriptor shows that the replica has the blocks of the volume.
  const pb::VolumeState* find_descriptor(const ReportedReplica& replica, uint64_t volume_id) const;

  const UnusedHistories& unused_histories_;
  std::map<GroupId, std::vector<ReportedReplica>> in_sync_replicas_;
  std::map<std::pair<SessionId, uint64_t>, const pb::VolumeState*> descriptors_;  // By shard and volume id.
  std::set<uint64_t> kept_volume_ids_;
};

bool has_unused_history(const pb::VolumeRecord& volume, const UnusedHistories& unused_histories);
// Returns the block count of each segment that a volume has in a set-aside history.
std::map<SegmentId, uint32_t> list_set_aside_segments(const ShardInventories& shards);
Status check_retained_segment_count(int segment_count, FeatureLevel feature_level);

}  // namespace twinblock::manager
