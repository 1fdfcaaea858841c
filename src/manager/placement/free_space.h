// The provisionable bytes of each drive, by the rack or target that can hold one copy of a column.
#pragma once

#include "manager/placement/pool_capacity.h"

namespace twinblock::manager {

class FreeSpace {
 public:
  FreeSpace(const ClusterState& state, const PoolCapacity& capacity, uint32_t copy_count);

  // Whether that many calls of take_drives() succeed.
  bool can_hold(uint64_t column_count, uint64_t column_bytes) const;
  // Charges one column to the racks or targets that have room for the most, and returns its drives. Empty if
  // too few have room.
  DriveList take_drives(uint64_t column_bytes);

 private:
  struct DriveSpace {
    Drive* drive = nullptr;
    uint64_t free_bytes = 0;
  };
  using Domain = std::vector<DriveSpace>;

  static uint64_t count_columns(const Domain& domain, uint64_t column_bytes);

  uint32_t copy_count_;
  std::vector<Domain> domains_;
};

}  // namespace twinblock::manager
