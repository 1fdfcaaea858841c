// Chooses existing and new groups for the columns of an extent.
#pragma once

#include "manager/placement/pool_capacity.h"

namespace twinblock::manager {

// Charges an extent of at least `size_bytes`, which continues those of `volume`, to its groups. Changes
// nothing if a column does not fit.
std::optional<pb::VolumeExtent> build_extent(ClusterState& state, const PoolCapacity& capacity,
                                             const pb::VolumeRecord& volume, uint64_t size_bytes);

}  // namespace twinblock::manager
