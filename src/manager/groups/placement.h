// Chooses groups for volumes and drives for replicas. See journal/decisions/placement.md.
#pragma once

#include "manager/placement/lagging_drives.h"
#include "manager/placement/source_balance.h"

namespace twinblock::manager {

constexpr uint64_t kMaxVolumeBytes = uint64_t{256} << 40;

class Placement {
 public:
  explicit Placement(ClusterState& state) : state_(state) {}

  // Charges an extent of at least `size_bytes` to existing and new groups. The caller links them to the
  // volume. Fails with kNoSpace or kUnavailable, and then changes nothing.
  Result<pb::VolumeExtent> allocate_extent(const pb::VolumeRecord& volume, uint64_t size_bytes);
  // See ClusterStatus.provisionable_bytes.
  uint64_t find_provisionable_bytes();

  // E3. Prefers a drive with physical space in a rack that `members` do not use, and spreads concurrent
  // copies over the targets. Returns null if no target is left. The replica is assumed to take at least
  // `min_used_bytes`.
  Drive* choose_replacement(const Group& group, const DriveList& members, uint64_t min_used_bytes = 0);
  // The same, but returns null if the data of the group fits on no drive.
  Drive* choose_replacement_with_space(const Group& group, const DriveList& members,
                                       uint64_t min_used_bytes = 0);
  // The same for one member, among the connected_peers of its target.
  Drive* choose_connected_replacement(const Group& group, Drive& member);
  // The same as choose_replacement_with_space(), among the drives that meet `condition`.
  Drive* choose_replacement_if(const Group& group, const DriveList& members,
                               std::function<bool(const Drive&)> condition);
  // Returns a drive to take over the replica on `source` within its provisionable bytes and
  // `max_used_fraction`, or null. The group keeps its number of racks, if the pool has that many.
  Drive* choose_move_destination(const Group& group, const Drive& source,
                                 double max_used_fraction = kFullFraction);
  // The same, but with overcommit the provisioned bytes set no limit.
  Drive* choose_emptier_destination(const Group& group, const Drive& source, double max_used_fraction);

  // For a caller with further conditions.
  DestinationFilter make_move_filter(const Group& group, const Drive& source);
  Drive* choose_copy_destination(const Group& group, DestinationFilter filter);
  // Positive if the move widens a stripe or an affinity, or exceeds mirror_target_limit.
  double get_locality_penalty(const Group& group, const DestinationFilter& filter,
                              const Drive& destination) const;
  // Whether the group has an affinity with the maximum number of targets, and `drive` is on none of them.
  bool is_outside_affinity(const Group& group, const Drive& drive) const;
  bool can_use_more_racks(const Group& group);

  const PoolCapacity& get_capacity();

 private:
  // The limit of a new extent that the rebuild reserve and the requested third copies set.
  uint64_t get_surplus_bytes(uint32_t copy_count);
  DestinationFilter make_copy_filter(const Group& group, DriveList members) const;
  // Ignores the provisioned bytes, and then the racks too.
  Drive* choose_fallback_destination(const Group& group, DestinationFilter filter);
  // `filter` is from make_move_filter(). If no further rack has space, the group keeps those that it has.
  Drive* choose_drive_for_move(const Group& group, DestinationFilter filter);

  ClusterState& state_;
  std::optional<PoolCapacity> capacity_;
  RebuildSources rebuild_sources_;  // Reset with capacity_.
  PoolMedians medians_{state_};
};

}  // namespace twinblock::manager
