// R8: the versions that unsettled writes have replaced in one segment.
//
// An unsettled write may be dropped, so its block keeps every version from the last settled one on. The map
// has the newest version, and this list has the others. A version enters the list when it leaves the active
// overlay, the deferred extents or its map page. It becomes obsolete with a settle of a higher version or
// with a settled write or a lost mark.
//
// Zone references change only while a checkpoint is built. An obsolete version that has a reference therefore
// stays in the list, and in each checkpoint, until a merge removes both.
#pragma once

#include <span>
#include <vector>

#include "store/disk_format.h"

namespace twinblock::store {

enum class VersionState : uint8_t {
  kReserved,    // Stands for the version that an overwrite on a full drive replaces, until a merge lists it.
  kLogged,      // Only the log tail of `generation` protects its data.
  kReferenced,  // Checkpoints save it.
  kObsolete,    // Checkpoints save it, and the next merge frees it.
};

struct ReplacedVersion {
  HashedEntry extent;  // One block, with data, with zeros, or never written.
  VersionState state = VersionState::kLogged;
  bool is_settled = false;
  uint64_t generation = 0;

  uint32_t get_block() const { return extent.get_first_block(); }
  bool is_readable() const { return state == VersionState::kLogged || state == VersionState::kReferenced; }
  bool is_saved() const { return state == VersionState::kReferenced || state == VersionState::kObsolete; }
  bool has_reference() const { return is_saved() && extent.has_data(); }
  bool needs_space() const { return state != VersionState::kObsolete && extent.has_data(); }
};

// Totals of all lists of a store.
struct VersionCounts {
  uint64_t entry_count = 0;
  uint64_t block_count = 0;  // Of the versions that need space.
};

class VersionList {
 public:
  bool is_empty() const { return versions_.empty(); }
  // Sorted by block.
  std::span<const ReplacedVersion> get_versions() const { return versions_; }
  std::span<const ReplacedVersion> find_versions(uint32_t first_block, uint32_t end_block) const;
  // These two are for an extent of one block that has no unsettled flag, because it is from a map page. The
  // lowest version of a block is its last settled one.
  bool is_obsolete(const MapEntry& extent) const;
  bool is_lowest(const MapEntry& extent) const;

  void insert(const ReplacedVersion& version, VersionCounts& counts);
  // See BlockMap::try_list_merged_version().
  bool try_insert_merged(HashedEntry extent, VersionCounts& counts);
  // Makes the versions of the range below `settled_version` obsolete. Returns whether there was one.
  bool release_versions(uint32_t first_block, uint32_t end_block, Version settled_version,
                        VersionCounts& counts);
  bool release_all_versions(uint32_t first_block, uint32_t end_block, VersionCounts& counts) {
    return !is_empty() && release_versions(first_block, end_block, {UINT64_MAX, UINT64_MAX}, counts);
  }

  struct ReferenceChanges {
    std::vector<Sector> added_sectors;
    std::vector<Sector> removed_sectors;
  };
  // For the checkpoint that ends the log tails before `generation`. Erases the obsolete versions.
  ReferenceChanges update_references(uint64_t generation, VersionCounts& counts);
  // Precondition: a version of `block` has a reference to `source`.
  void move_data(uint32_t block, Sector source, Sector destination);

 private:
  std::span<ReplacedVersion> edit_versions(uint32_t first_block, uint32_t end_block);
  template <typename Predicate>
  void erase_versions(std::span<ReplacedVersion> candidates, VersionCounts& counts, Predicate should_erase);

  std::vector<ReplacedVersion> versions_;
};

}  // namespace twinblock::store
