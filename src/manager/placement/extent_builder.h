// Chooses existing and new groups for the columns of an extent.
#pragma once

#include "manager/placement/lagging_drives.h"
#include "manager/placement/pool_capacity.h"

namespace twinblock::manager {

// Charges an extent of at least `size_bytes`, which continues those of `volume`, to its groups. Changes
// nothing if a column does not fit.
std::optional<pb::VolumeExtent> build_extent(ClusterState& state, const PoolCapacity& capacity,
                                             PoolMedians& medians, const pb::VolumeRecord& volume,
                                             uint64_t size_bytes);
// A size of at most `max_bytes`, in whole MiB, that build_extent() accepts. The next MiB does not fit. A
// failed link between two targets can refuse it.
uint64_t find_largest_extent_bytes(const ClusterState& state, const PoolCapacity& capacity,
                                   const pb::VolumeRecord& volume, uint64_t max_bytes);

}  // namespace twinblock::manager
