// Chooses groups for volumes and drives for replicas. See journal/decisions/placement.md.
#pragma once

#include "manager/groups/destination_filter.h"

namespace twinblock::manager {

class Placement {
 public:
  explicit Placement(ClusterState& state) : state_(state) {}

  // Charges an extent of at least `size_bytes` to existing and new groups. The caller links them to the
  // volume. Fails with kNoSpace or kUnavailable, and then changes nothing.
  Result<pb::VolumeExtent> allocate_extent(uint64_t size_bytes, uint32_t copy_count);

  // E3. Prefers a drive with physical space in a rack that `members` do not use, and spreads concurrent
  // copies over the targets. Returns null if no target is left. The replica is assumed to take at least
  // `min_used_bytes`.
  Drive* choose_replacement(const Group& group, const DriveList& members, uint64_t min_used_bytes = 0);
  // The same, but returns null if the data of the group fits on no drive.
  Drive* choose_replacement_with_space(const Group& group, const DriveList& members,
                                       uint64_t min_used_bytes = 0);
  // The same for one member, among the connected_peers of its target.
  Drive* choose_connected_replacement(const Group& group, Drive& member);
  // Returns a drive to take over the replica on `source` within its provisionable bytes and
  // `max_used_fraction`, or null.
  Drive* choose_move_destination(const Group& group, const Drive& source,
                                 double max_used_fraction = kFullFraction);
  // The same, but with overcommit the provisioned bytes set no limit.
  Drive* choose_emptier_destination(const Group& group, const Drive& source, double max_used_fraction);

  uint64_t get_group_limit_bytes();
  bool has_enough_racks(uint32_t copy_count);

 private:
  struct Capacity {
    uint64_t version = 0;
    uint64_t group_limit_bytes = 0;
    size_t target_count = 0;
    size_t rack_count = 0;
    double largest_target_fraction = 0;
  };
  class ExtentBuilder;

  const Capacity& get_capacity();
  uint64_t get_provisionable_bytes(const Drive& drive) const;
  // Accepts the drives that can take a new column and keep their share of the rebuild reserve.
  DestinationFilter make_column_filter(uint64_t column_bytes, uint32_t copy_count);
  DestinationFilter make_copy_filter(const Group& group, DriveList members) const;
  DestinationFilter make_move_filter(const Group& group, const Drive& source);
  Drive* choose_copy_destination(const DestinationFilter& filter,
                                 uint64_t max_target_copy_count = UINT64_MAX) const;
  // Ignores the provisioned bytes, and then the racks too.
  Drive* choose_fallback_destination(DestinationFilter filter) const;

  ClusterState& state_;
  Capacity capacity_;
};

}  // namespace twinblock::manager
