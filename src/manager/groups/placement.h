// Chooses groups for volumes and drives for replicas. See journal/placement.md.
#pragma once

#include <span>
#include <vector>

#include "manager/state/cluster_state.h"

namespace twinblock::manager {

using DriveList = std::vector<Drive*>;

// An unlabelled target is a rack of its own.
bool share_rack(const Drive& first, const Drive& second);
// Whether `drive` is on another target than all `members`, and its recovery agent can reach them.
bool can_join(const Drive& drive, const DriveList& members, TimePoint now);
bool has_physical_space(const Drive& drive, uint64_t size_bytes = 0);

class Placement {
 public:
  explicit Placement(ClusterState& state) : state_(state) {}

  // Charges an extent of at least `size_bytes` to existing and new groups. The caller links them to the
  // volume. Fails with kNoSpace or kUnavailable, and then changes nothing.
  Result<pb::VolumeExtent> allocate_extent(uint64_t size_bytes, uint32_t copy_count);

  // E3: needs only physical space. Prefers a rack that `members` do not use, and spreads concurrent copies
  // over the targets. Returns null if no target is left. The replica is assumed to take at least
  // `min_used_bytes`.
  Drive* choose_replacement(const Group& group, const DriveList& members, uint64_t min_used_bytes = 0);
  // Returns a drive to take over the replica on `source` within its capacity, or null.
  Drive* choose_move_destination(const Group& group, const Drive& source);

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
  // The provisionable bytes less the drive's share of the rebuild reserve.
  uint64_t get_limit_bytes(const Drive& drive, uint32_t copy_count);

  ClusterState& state_;
  Capacity capacity_;
};

}  // namespace twinblock::manager
