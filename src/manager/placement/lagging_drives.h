// New volumes are often the busiest, so an empty drive must not take all their columns until it is as full as
// the others. For new columns, a drive that lags behind the median counts as provisioned to the median, and
// each column raises that count by only a part of its size. So it takes a fixed multiple of the mean share
// until it has caught up. Moves see its real load. See journal/decisions/new-hardware.md.
#pragma once

#include "manager/groups/destination_filter.h"

namespace twinblock::manager {

inline bool is_lagging(const Drive& drive) { return drive.column_key > drive.load_key; }

// Call with a negative `size_bytes` to take a column back.
void charge_lagging_drives(ClusterState& state, const Group& group, int64_t size_bytes);

class PoolMedians {
 public:
  explicit PoolMedians(ClusterState& state) : state_(state) {}

  // Call before each extent. Sets Drive::min_column_load, unless the medians can have changed only little.
  void prepare_extent(uint64_t column_bytes, uint64_t replica_count);
  // Of get_projected_fraction().
  double get_used_fraction() const { return used_fraction_; }

 private:
  ClusterState& state_;
  uint64_t capacity_version_ = 0;
  uint64_t replica_count_ = 0;  // Placed since the last update.
  double used_fraction_ = 0;
};

}  // namespace twinblock::manager
