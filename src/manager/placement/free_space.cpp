#include "manager/placement/free_space.h"

namespace twinblock::manager {

FreeSpace::FreeSpace(const ClusterState& state, const PoolCapacity& capacity, uint32_t copy_count)
    : copy_count_(copy_count) {
  const DestinationFilter filter = capacity.make_column_filter(0, copy_count);
  std::map<std::pair<std::string_view, std::string_view>, Domain> domains;  // By rack, or else by target.
  for (const auto& [key, drive] : state.placeable_drives) {
    if (!filter.accepts_drive(*drive, state.get_time())) continue;
    const std::string& rack = drive->target->stored->rack();
    Domain& domain = filter.needs_distinct_rack && !rack.empty() ? domains[{rack, ""}]
                                                                 : domains[{"", drive->target->get_name()}];
    domain.push_back(
        {drive, static_cast<uint64_t>(std::min(filter.get_provisionable_surplus(*drive), 0x1p62))});
  }
  for (auto& [name, domain] : domains) domains_.push_back(std::move(domain));
}

uint64_t FreeSpace::count_columns(const Domain& domain, uint64_t column_bytes) {
  uint64_t column_count = 0;
  for (const DriveSpace& space : domain) column_count += space.free_bytes / column_bytes;
  return column_count;
}

bool FreeSpace::can_hold(uint64_t column_count, uint64_t column_bytes) const {
  uint64_t replica_count = 0;
  for (const Domain& domain : domains_)
    replica_count += std::min(count_columns(domain, column_bytes), column_count);
  return replica_count >= column_count * copy_count_;
}

DriveList FreeSpace::take_drives(uint64_t column_bytes) {
  if (!can_hold(1, column_bytes)) return {};
  std::vector<std::pair<uint64_t, size_t>> ranks;  // The column count and the index of each domain.
  ranks.reserve(domains_.size());
  for (const Domain& domain : domains_) ranks.emplace_back(count_columns(domain, column_bytes), ranks.size());
  std::ranges::sort(ranks, std::greater());
  DriveList drives;
  for (const auto& [column_count, index] : std::span(ranks).first(copy_count_)) {
    DriveSpace& space = *std::ranges::max_element(domains_[index], {}, &DriveSpace::free_bytes);
    space.free_bytes -= column_bytes;
    drives.push_back(space.drive);
  }
  return drives;
}

}  // namespace twinblock::manager
