#include "manager/placement/volume_spread.h"

#include <cmath>

#include "manager/placement/stripe_positions.h"

namespace twinblock::manager {
namespace {

// The groups of one volume on a drive or a target.
struct GroupShare {
  double count = 0;
  double limit = 0;
};

struct VolumeShares {
  GroupShare drive;
  GroupShare target;
};

VolumeShares count_shares(const ClusterState& state, const PoolCapacity& capacity, const Volume& volume,
                          const Drive& drive) {
  const auto group_count = static_cast<double>(volume.groups.size());
  const double position_count = std::min<double>(get_stripe_width(state, volume.get_record()), group_count);
  // The groups of a stripe position share their drives.
  const auto get_limit = [&](double capacity_fraction) {
    return std::ceil(position_count * volume.get_record().copy_count() * capacity_fraction) *
           std::ceil(group_count / position_count);
  };
  VolumeShares shares{.drive = {.limit = get_limit(capacity.get_capacity_fraction(drive))},
                      .target = {.limit = get_limit(capacity.get_capacity_fraction(*drive.target))}};
  for (const Group* group : volume.groups) {
    for (const Group::DriveAllocation& allocation : group->allocations) {
      shares.drive.count += allocation.drive == &drive ? 1 : 0;
      shares.target.count += allocation.drive->target == drive.target ? 1 : 0;
    }
  }
  return shares;
}

// An affinity concentrates its volumes on purpose.
bool should_spread(const Volume& volume) {
  return volume.groups.size() <= kMaxSpreadGroupCount && volume.get_record().affinity().empty();
}

// A volume that is two groups over its share counts as all volumes of a group, and one that is one over as
// itself.
double weigh_excess(const GroupShare& share, double added_count, double volume_weight) {
  const double excess_count = share.count + added_count - share.limit;
  if (excess_count <= 0) return 0;
  return excess_count == 1 ? volume_weight : 1;
}

double get_relief(const GroupShare& source, const GroupShare& destination, double volume_weight) {
  return weigh_excess(source, 0, volume_weight) - weigh_excess(destination, 1, volume_weight);
}

bool would_concentrate(const GroupShare& source, const GroupShare& destination) {
  return destination.count > destination.limit && destination.count >= source.count;
}

}  // namespace

SpreadChange evaluate_move(const ClusterState& state, const PoolCapacity& capacity, const Group& group,
                           const Drive& source, const Drive& destination) {
  const std::vector<const Volume*> volumes = sample_volumes(group);
  const double weight = 1 / static_cast<double>(volumes.size());
  const bool is_local = source.target == destination.target;
  SpreadChange change;
  for (const Volume* volume : volumes) {
    if (volume->groups.size() > kMaxSpreadGroupCount) continue;
    const VolumeShares before = count_shares(state, capacity, *volume, source);
    const VolumeShares after = count_shares(state, capacity, *volume, destination);
    if ((!is_local && would_concentrate(before.target, after.target)) ||
        (should_spread(*volume) && would_concentrate(before.drive, after.drive)))
      change.concentrated_fraction += weight;
    if (!is_local)
      change.cost += weight * (after.target.count + 1 - before.target.count) /
                     static_cast<double>(volume->groups.size());
    if (!should_spread(*volume)) continue;
    change.relieved_fraction += get_relief(before.drive, after.drive, weight) +
                                (is_local ? 0 : get_relief(before.target, after.target, weight));
  }
  return change;
}

double get_excess_fraction(const ClusterState& state, const PoolCapacity& capacity, const Group& group,
                           const Drive& drive) {
  const std::vector<const Volume*> volumes = sample_volumes(group);
  const double weight = 1 / static_cast<double>(volumes.size());
  double fraction = 0;
  for (const Volume* volume : volumes) {
    if (!should_spread(*volume)) continue;
    const VolumeShares shares = count_shares(state, capacity, *volume, drive);
    fraction += weigh_excess(shares.drive, 0, weight) + weigh_excess(shares.target, 0, weight);
  }
  return fraction;
}

}  // namespace twinblock::manager
