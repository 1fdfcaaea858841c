// Ranks the drives that a DestinationFilter accepts. A score is a fraction of a drive, and the lowest wins,
// so every preference yields to a large enough difference in fill, and none refuses a replica.
#pragma once

#include <functional>

#include "manager/placement/pool_capacity.h"

namespace twinblock::manager {

// How many of the least provisioned drives compete for one replica.
constexpr size_t kCandidateCount = 16;
// The size of one full group.
constexpr double kGroupScore = 1.0 / kGroupsPerDrive;

// Its own copies count more than those of its shard's other drives.
double get_incoming_copy_penalty(const Drive& drive);

// What a ranking for the columns of a new extent needs. See lagging_drives.h.
struct ExtentContext {
  const PoolCapacity& capacity;
  double median_used_fraction = 0;
  uint64_t replica_count = 0;  // Of one column in each stripe position.
};

class DriveRanking {
 public:
  using Penalty = std::function<double(const Drive&)>;

  // `affinity` is empty for none. `extent` is null for a copy, and must otherwise outlive the ranking.
  DriveRanking(const ClusterState& state, const std::string& affinity, const ExtentContext* extent = nullptr);

  // The drive and its target count as fuller, which spreads a volume's IO. `weight` is 1 for one volume.
  void add_used_drive(const Drive& drive, double weight);
  // Does nothing without an affinity, or if that has all its targets.
  void add_affinity_target(const Drive& drive);

  double get_score(const Drive& drive) const;
  // What a replica on `drive` would add to the affinity's targets, and to the pairs of mirrored targets and
  // the sources of their rebuilds.
  double get_affinity_penalty(const Drive& drive) const;
  double get_affinity_penalty(const Group& group) const;
  double get_pairing_penalty(const DestinationFilter& filter, const Drive& drive) const;
  // Returns null if `filter` accepts no drive.
  Drive* choose_drive(const DestinationFilter& filter, const Penalty& get_penalty) const;

 private:
  double get_fill_score(const Drive& drive) const;
  double get_spread_penalty(const Drive& drive) const;
  bool is_pairing_bounded() const;
  Drive* choose_mirror_on(const Target& target, const Drive& member, uint64_t added_bytes) const;
  DriveList list_preferred_drives(const DestinationFilter& filter) const;

  const ClusterState& state_;
  const ExtentContext* extent_;
  bool has_affinity_;
  std::vector<const Target*> affinity_targets_;
  // Only looked up, never iterated, so the order of the pointers does not matter.
  boost::container::flat_set<const Drive*> affinity_drives_;
  boost::container::flat_map<const Target*, double> target_weights_;
  boost::container::flat_map<const Drive*, double> drive_weights_;
};

}  // namespace twinblock::manager
