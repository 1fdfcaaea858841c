// Whether a drive or a target holds more of a volume's groups than its part of the pool's capacity calls for.
#pragma once

#include "manager/placement/pool_capacity.h"

namespace twinblock::manager {

// A volume with more groups spreads in proportion to capacity by itself, so moves do not count its groups.
constexpr size_t kMaxSpreadGroupCount = 128;

// The effect of a move on the volumes of a group, as fractions of them.
struct SpreadChange {
  double concentrated_fraction = 0;  // Those that get far more than their share on the destination.
  // Those whose excess over their shares falls, less those for which it rises. It omits volumes with an
  // affinity.
  double relieved_fraction = 0;
  // The mean of the destination target's fraction of their groups, less that of the source target.
  double cost = 0;
};

SpreadChange evaluate_move(const ClusterState& state, const PoolCapacity& capacity, const Group& group,
                           const Drive& source, const Drive& destination);
// The fraction of the group's volumes that exceed their share on `drive` or its target.
double get_excess_fraction(const ClusterState& state, const PoolCapacity& capacity, const Group& group,
                           const Drive& drive);

}  // namespace twinblock::manager
