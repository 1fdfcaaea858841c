// The size of the placeable drives, and the part of it that stays free for the rebuild of any one target.
#pragma once

#include "manager/groups/destination_filter.h"

namespace twinblock::manager {

constexpr uint64_t kStripeUnitBytes = uint64_t{kStripeUnitBlockCount} * kBlockSize;
constexpr uint64_t kGroupsPerDrive = 32;

// Valid until ClusterState::capacity_version changes.
class PoolCapacity {
 public:
  explicit PoolCapacity(const ClusterState& state);

  bool is_current() const { return version_ == state_.capacity_version; }
  uint64_t get_group_limit_bytes() const { return group_limit_bytes_; }
  size_t get_target_count() const { return target_sizes_.size(); }
  bool has_enough_racks(uint32_t copy_count) const { return rack_count_ >= copy_count; }
  // The number of racks that a group with `copy_count` copies can use.
  size_t get_max_rack_count(uint32_t copy_count) const { return std::min<size_t>(rack_count_, copy_count); }
  // The same pool, with copies that need only distinct targets.
  PoolCapacity ignore_racks() const;
  double get_capacity_fraction(const Target& target) const;
  double get_capacity_fraction(const Drive& drive) const;

  // Accepts the drives that can take a new column and keep their share of the rebuild reserve.
  DestinationFilter make_column_filter(uint64_t column_bytes, uint32_t copy_count) const;
  // The size of the largest new volume with which all replicas still fit outside the largest target. Infinite
  // if the column filter alone ensures that.
  double get_pool_surplus_bytes(uint32_t copy_count) const;
  // The sum of the replica bytes that can be added outside the rebuild reserve for `copy_count` copies.
  double get_replica_surplus_bytes(uint32_t copy_count) const;
  Status make_no_space_error(uint64_t size_bytes, uint32_t copy_count, uint64_t limit_bytes,
                             bool is_limited_by_racks) const;

 private:
  // Without a spare target there is nowhere to rebuild.
  bool has_reserve(uint32_t copy_count) const { return get_target_count() > copy_count; }

  const ClusterState& state_;
  uint64_t version_;
  uint64_t group_limit_bytes_ = kStripeUnitBytes;
  size_t rack_count_ = 0;
  std::vector<double> target_sizes_;  // In provisionable bytes, the largest first.
  double total_bytes_ = 0;
};

uint64_t get_provisionable_bytes(const ClusterState& state, const Drive& drive);

}  // namespace twinblock::manager
