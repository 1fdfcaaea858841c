#include "manager/placement/pool_capacity.h"

#include <limits>
#include <numeric>

namespace twinblock::manager {
namespace {

double get_target_bytes(const ClusterState& state, const Target& target) {
  double size_bytes = 0;
  for (const auto& [uuid, drive] : target.drives) {
    if (drive->load_key) size_bytes += static_cast<double>(get_provisionable_bytes(state, *drive));
  }
  return size_bytes;
}

// Their space needs mirrors, which only a rebalance can free.
bool has_emptier_drives(const ClusterState& state) {
  constexpr double kMinLoadDifference = 0.25;
  return !state.placeable_drives.empty() &&
         state.placeable_drives.rbegin()->first.first - state.placeable_drives.begin()->first.first >
             kMinLoadDifference;
}

}  // namespace

uint64_t get_provisionable_bytes(const ClusterState& state, const Drive& drive) {
  return static_cast<uint64_t>(
      std::min(static_cast<double>(drive.stored->capacity_bytes()) * state.options.overcommit_ratio, 0x1p62));
}

PoolCapacity::PoolCapacity(const ClusterState& state) : state_(state), version_(state.capacity_version) {
  std::set<std::string_view> racks;
  for (const auto& [name, target] : state.targets) {
    const double size_bytes = get_target_bytes(state, target);
    if (size_bytes == 0) continue;
    target_sizes_.push_back(size_bytes);
    total_bytes_ += size_bytes;
    if (target.is_rack_unknown) continue;
    if (target.stored->rack().empty() || racks.insert(target.stored->rack()).second) ++rack_count_;
  }
  rack_count_ = std::max<size_t>(rack_count_, 1);
  std::ranges::sort(target_sizes_, std::greater());
  std::vector<uint64_t> drive_sizes;
  drive_sizes.reserve(state.placeable_drives.size());
  for (const auto& [key, drive] : state.placeable_drives)
    drive_sizes.push_back(get_provisionable_bytes(state, *drive));
  if (drive_sizes.empty()) return;
  const auto median = drive_sizes.begin() + (std::ssize(drive_sizes) - 1) / 2;
  std::ranges::nth_element(drive_sizes, median);
  group_limit_bytes_ = std::max<uint64_t>(*median / kGroupsPerDrive / kStripeUnitBytes, 1) * kStripeUnitBytes;
}

PoolCapacity PoolCapacity::ignore_racks() const {
  PoolCapacity capacity = *this;
  capacity.rack_count_ = 1;
  return capacity;
}

double PoolCapacity::get_capacity_fraction(const Target& target) const {
  return get_target_bytes(state_, target) / total_bytes_;
}

double PoolCapacity::get_capacity_fraction(const Drive& drive) const {
  return static_cast<double>(get_provisionable_bytes(state_, drive)) / total_bytes_;
}

// If every drive keeps a target's fraction of the pool free, the others can absorb that target. One more
// group covers the remainder that is too small for a whole replica.
DestinationFilter PoolCapacity::make_column_filter(uint64_t column_bytes, uint32_t copy_count) const {
  DestinationFilter filter{.needs_distinct_rack = has_enough_racks(copy_count),
                           .provisioned_bytes = column_bytes,
                           .max_provisioned_fraction = state_.options.overcommit_ratio};
  if (!has_reserve(copy_count)) return filter;
  // Fewer than `copy_count` large targets need the small ones as mirrors, so their fraction must not close
  // those. get_pool_surplus_bytes() covers their excess.
  const double reserve_bytes = target_sizes_[copy_count - 1];
  const double excess_bytes =
      std::accumulate(target_sizes_.begin(), target_sizes_.begin() + copy_count, 0.0) -
      copy_count * reserve_bytes;
  filter.reserved_bytes = group_limit_bytes_;
  filter.max_provisioned_fraction *= 1 - reserve_bytes / (total_bytes_ - excess_bytes);
  return filter;
}

double PoolCapacity::get_pool_surplus_bytes(uint32_t copy_count) const {
  if (!has_reserve(copy_count) || target_sizes_.front() == target_sizes_[copy_count - 1])
    return std::numeric_limits<double>::infinity();
  const double remaining_fraction = 1 - target_sizes_.front() / total_bytes_;
  double surplus_bytes = total_bytes_ - target_sizes_.front();
  for (const auto& [key, drive] : state_.placeable_drives) {
    surplus_bytes -= static_cast<double>(drive->provisioned_bytes) +
                     remaining_fraction * static_cast<double>(group_limit_bytes_);
  }
  return std::max(surplus_bytes, 0.0) / copy_count;
}

double PoolCapacity::get_replica_surplus_bytes(uint32_t copy_count) const {
  const DestinationFilter filter = make_column_filter(0, copy_count);
  double surplus_bytes = 0;
  for (const auto& [key, drive] : state_.placeable_drives)
    surplus_bytes += filter.get_provisionable_surplus(*drive);
  return std::clamp(surplus_bytes, 0.0, get_pool_surplus_bytes(copy_count) * copy_count);
}

Status PoolCapacity::make_no_space_error(uint64_t size_bytes, uint32_t copy_count, uint64_t limit_bytes,
                                         bool is_limited_by_racks) const {
  return make_error(ErrorCode::kNoSpace,
                    "no space for {} MiB with {} copies: at most {} MiB can be provisioned after the rebuild "
                    "reserve{}; {}add drives, delete volumes or raise the overcommit ratio (now {})",
                    ((size_bytes - 1) >> 20) + 1, copy_count, limit_bytes >> 20,
                    is_limited_by_racks ? ", because each copy needs another rack" : "",
                    has_emptier_drives(state_) ? "run `twinblock cluster rebalance`, " : "",
                    state_.options.overcommit_ratio);
}

}  // namespace twinblock::manager
