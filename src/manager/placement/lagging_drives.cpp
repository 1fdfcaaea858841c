#include "manager/placement/lagging_drives.h"

#include "manager/placement/pool_capacity.h"

namespace twinblock::manager {
namespace {

// Below the promised limit of 2, because a drive also gets columns as the mirror of another.
constexpr double kCatchUpFactor = 1.75;
// The medians are updated after this fraction of the drives have got a column.
constexpr double kMedianUpdateFraction = 0.125;

double compute_median(const ClusterState& state, const auto& get_value) {
  std::vector<double> values;
  values.reserve(state.placeable_drives.size());
  for (const auto& [key, drive] : state.placeable_drives) values.push_back(get_value(*drive));
  const auto median = values.begin() + std::ssize(values) / 2;
  std::ranges::nth_element(values, median);
  return *median;
}

double to_load(const ClusterState& state, const Drive& drive, double size_bytes) {
  return size_bytes / static_cast<double>(get_provisionable_bytes(state, drive));
}

}  // namespace

void charge_lagging_drives(ClusterState& state, const Group& group, int64_t size_bytes) {
  for (const auto [drive, is_copying] : group.allocations) {
    if (drive->min_column_load == 0) continue;
    state.set_min_column_load(
        *drive,
        drive->min_column_load + to_load(state, *drive, static_cast<double>(size_bytes)) / kCatchUpFactor);
  }
}

void PoolMedians::prepare_extent(uint64_t column_bytes, uint64_t replica_count) {
  replica_count_ += replica_count;
  if (std::exchange(capacity_version_, state_.capacity_version) == state_.capacity_version &&
      static_cast<double>(replica_count_) <
          kMedianUpdateFraction * static_cast<double>(state_.placeable_drives.size()))
    return;
  replica_count_ = 0;
  used_fraction_ = compute_median(state_, [](const Drive& drive) { return get_projected_fraction(drive); });
  const double median_load = compute_median(state_, [](const Drive& drive) { return drive.load_key->first; });
  for (const auto& [key, drive] : state_.placeable_drives) {
    const double min_load = median_load - to_load(state_, *drive, static_cast<double>(column_bytes));
    // The upper limit applies after deletions.
    const double load = key.first >= min_load ? 0
                                              : std::clamp(drive->min_column_load, min_load,
                                                           median_load + 1.0 / kGroupsPerDrive);
    if (load != drive->min_column_load) state_.set_min_column_load(*drive, load);
  }
}

}  // namespace twinblock::manager
