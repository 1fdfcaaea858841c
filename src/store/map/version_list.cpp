#include "store/map/version_list.h"

#include <algorithm>

namespace twinblock::store {

std::span<const ReplacedVersion> VersionList::find_versions(uint32_t first_block, uint32_t end_block) const {
  const auto first = std::ranges::lower_bound(versions_, first_block, {}, &ReplacedVersion::get_block);
  return {first,
          std::ranges::lower_bound(first, versions_.end(), end_block, {}, &ReplacedVersion::get_block)};
}

std::span<ReplacedVersion> VersionList::edit_versions(uint32_t first_block, uint32_t end_block) {
  const std::span found = find_versions(first_block, end_block);
  return std::span(versions_).subspan(found.data() - versions_.data(), found.size());
}

template <typename Predicate>
void VersionList::erase_versions(std::span<ReplacedVersion> candidates, VersionCounts& counts,
                                 Predicate should_erase) {
  const auto first = versions_.begin() + (candidates.data() - versions_.data());
  const auto end = first + std::ssize(candidates);
  const auto kept_end = std::remove_if(first, end, [&](const ReplacedVersion& version) {
    if (!should_erase(version)) return false;
    --counts.entry_count;
    counts.block_count -= version.needs_space();
    return true;
  });
  versions_.erase(kept_end, end);
}

void VersionList::insert(const ReplacedVersion& version, VersionCounts& counts) {
  TWINBLOCK_CHECK(version.extent.get_end_block() == version.get_block() + 1);
  versions_.insert(std::ranges::upper_bound(versions_, version.get_block(), {}, &ReplacedVersion::get_block),
                   version);
  ++counts.entry_count;
  counts.block_count += version.needs_space();
}

bool VersionList::try_insert_merged(HashedEntry extent, VersionCounts& counts) {
  const uint32_t block = extent.get_first_block();
  erase_versions(edit_versions(block, block + 1), counts,
                 [](const ReplacedVersion& version) { return version.state == VersionState::kReserved; });
  const auto is_same_zero = [&](const ReplacedVersion& version) {
    return !extent.has_data() && version.is_readable() && version.extent.version == extent.version;
  };
  if (is_obsolete(extent) || std::ranges::any_of(find_versions(block, block + 1), is_same_zero)) return false;
  const bool is_settled = (extent.flags & kRunUnsettled) == 0 && is_lowest(extent);
  extent.flags &= ~kRunUnsettled;
  insert({extent, VersionState::kReferenced, is_settled}, counts);
  return true;
}

bool VersionList::is_obsolete(const MapEntry& extent) const {
  return std::ranges::any_of(
      find_versions(extent.get_first_block(), extent.get_end_block()), [&](const ReplacedVersion& version) {
        return version.is_readable() && version.is_settled && version.extent.version > extent.version;
      });
}

bool VersionList::is_lowest(const MapEntry& extent) const {
  return std::ranges::none_of(find_versions(extent.get_first_block(), extent.get_end_block()),
                              [&](const ReplacedVersion& version) {
                                return version.is_readable() && version.extent.version < extent.version;
                              });
}

bool VersionList::release_versions(uint32_t first_block, uint32_t end_block, Version settled_version,
                                   VersionCounts& counts) {
  const std::span versions = edit_versions(first_block, end_block);
  bool has_released = false;
  for (ReplacedVersion& version : versions) {
    version.is_settled |= version.extent.version == settled_version;
    if (version.extent.version >= settled_version || version.state == VersionState::kObsolete) continue;
    has_released = true;
    if (!version.is_saved()) continue;
    counts.block_count -= version.needs_space();
    version.state = VersionState::kObsolete;
  }
  if (!has_released) return false;
  erase_versions(versions, counts, [&](const ReplacedVersion& version) {
    return !version.is_saved() && version.extent.version < settled_version;
  });
  return true;
}

VersionList::ReferenceChanges VersionList::update_references(uint64_t generation, VersionCounts& counts) {
  ReferenceChanges changes;
  for (ReplacedVersion& version : versions_) {
    if (version.state == VersionState::kLogged && version.generation < generation) {
      version.state = VersionState::kReferenced;
      if (version.has_reference()) changes.added_sectors.push_back(version.extent.get_sector());
    } else if (version.state == VersionState::kObsolete && version.has_reference()) {
      changes.removed_sectors.push_back(version.extent.get_sector());
    }
  }
  erase_versions(versions_, counts,
                 [](const ReplacedVersion& version) { return version.state == VersionState::kObsolete; });
  versions_.shrink_to_fit();
  return changes;
}

void VersionList::move_data(uint32_t block, Sector source, Sector destination) {
  const std::span versions = edit_versions(block, block + 1);
  const auto moved = std::ranges::find_if(versions, [&](const ReplacedVersion& version) {
    return version.has_reference() && version.extent.get_sector() == source;
  });
  TWINBLOCK_CHECK(moved != versions.end());
  moved->extent.payload = to_integer(destination);
}

}  // namespace twinblock::store
