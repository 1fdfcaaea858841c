// Decides what fits on the drive, and how much space the log may take before it is reclaimed.
//
// Every admitted entry keeps this invariant: the free slots and the metadata slots together can hold two
// checkpoints of the largest possible size. A checkpoint can therefore always be written. Only a control
// entry that could otherwise never be admitted may leave less.
#pragma once

#include "store/block_store.h"
#include "store/map/block_map.h"
#include "store/zone_allocator.h"

namespace twinblock::store {

// Each class leaves some space to the classes before it, which can free space.
enum class SpaceClass : uint8_t { kControl, kWithoutData, kData };

struct SpaceRequest {
  SpaceClass space_class = SpaceClass::kControl;
  uint64_t entry_count = 0;
  uint64_t data_block_count = 0;
  bool is_repair = false;
  bool adds_blocks = false;  // It leaves the space of the reservations and of overwrites in a sparse file.
};

// Fails with kInvalidArgument if the drive is too small, or too small for the log.
Result<Geometry> compute_geometry(uint64_t drive_size_bytes, uint32_t alignment_bytes,
                                  uint64_t log_size_bytes);

class SpaceBudget {
 public:
  SpaceBudget(const Geometry& geometry, const StoreOptions& options, const BlockMap& map,
              const ZoneAllocator& zones);

  uint64_t get_capacity_block_count() const { return capacity_block_count_; }
  // Data, and the metadata and replaced versions in excess of their reserves. An upper bound.
  uint64_t get_used_block_count() const;
  // Beside the reservations.
  bool has_capacity(uint64_t added_block_count, WriteClass write_class) const;
  // Whether only the versions that unsettled writes have replaced take the capacity for that many new blocks.
  bool is_capacity_held_by_versions(uint64_t added_block_count) const;
  // See BlockIo.
  uint64_t get_free_block_count(const StoreDrive& drive) const;
  // The same for the blocks of a lost map page, which may use the reserves of repairs and of versions.
  bool has_replacement_capacity(uint64_t added_block_count) const;
  // Whether the version lists may keep this many more blocks: in the unused capacity, or in their reserve.
  bool has_version_capacity(uint64_t added_block_count) const;
  // Whether a discard of `block_count` blocks may add extents. They are never dropped, so without this limit
  // they would take the working space of overwrites.
  bool has_discard_capacity(uint64_t block_count, WriteClass write_class) const;

  // Whether the request keeps the invariant, if it makes the log take `log_zone_count` more zones.
  bool has_free_space(const SpaceRequest& request, uint32_t log_zone_count) const;
  // Whether one checkpoint still fits after the request, which is less than the invariant demands.
  bool has_space_for_one_checkpoint(const SpaceRequest& request, uint32_t log_zone_count) const;
  // False only if a restart finds the file system fuller than it was.
  bool can_write_checkpoint() const { return zones_.get_free_slot_count() >= get_metadata_bound(0); }
  // How many more zones are free than a data write needs. Negative if it would have to wait.
  int64_t get_spare_zone_count() const;
  // Enough of them that the log and the next evacuation do not wait for a sparse file to grow.
  int64_t get_spare_zone_target() const {
    return 1 + std::min<int64_t>(zones_.get_backed_zone_count() / 16, 32);
  }
  // Whether background work should let the file grow before it takes more space.
  bool is_growth_behind() const {
    return get_growth_zone_count() > 0 && get_spare_zone_count() < get_spare_zone_target() / 2;
  }
  // How many zones a sparse file can still grow by.
  uint32_t get_growth_zone_count() const;
  // How much more the log can take, if the file grows to its full size.
  uint64_t get_log_free_bytes() const;
  // How many blocks more blocks the running checkpoint can move into slots.
  uint64_t get_evacuation_limit() const;
  // That takes its holes, and a slot for each of its blocks.
  bool can_evacuate_slot_zone() const;
  // How many blocks of garbage the log zones may hold after a checkpoint.
  uint64_t get_garbage_limit(uint64_t live_log_block_count, bool is_preallocated) const;
  // The size of the log tail at which a checkpoint starts. At twice that, writes wait for it.
  uint64_t get_tail_limit_bytes() const;
  // By how much the tail may exceed the limits at which writes wait. A short tail would otherwise reach them
  // within a few loop iterations of a burst, although the drive has free space.
  uint64_t get_tail_slack_bytes() const;
  // The same as the tail limit for the number of writes in the tail, which bounds the memory of the overlays.
  uint64_t get_write_count_limit() const;
  // How many extents a checkpoint may leave unmerged. Each takes memory, and keeps the slot that it replaces.
  uint64_t get_deferred_extent_limit() const;

  // Slots that the running checkpoint still needs for evacuated blocks.
  uint64_t reserved_slot_count = 0;
  // Slots that hold the map pages and the checkpoint, including freed ones that are not yet reusable.
  uint64_t metadata_slot_count = 0;
  // C7: the new blocks of announced writes.
  uint64_t reserved_block_count = 0;

 private:
  uint64_t get_metadata_bound(uint64_t added_entry_count) const;
  // The slots that metadata takes of the capacity and of its allowance.
  uint64_t count_charged_metadata_slots() const;
  uint64_t count_charged_version_blocks() const {
    return std::max(map_.get_version_counts().block_count, version_reserve_count_) - version_reserve_count_;
  }
  uint32_t count_kept_zones(const SpaceRequest& request) const;
  uint64_t count_overwrite_slots() const;
  int64_t get_spare_slot_count(const SpaceRequest& request) const;

  const Geometry geometry_;
  const StoreOptions options_;
  const BlockMap& map_;
  const ZoneAllocator& zones_;
  const uint64_t slots_per_zone_;
  uint64_t metadata_allowance_ = 0;
  uint64_t repair_block_count_ = 0;
  // Part of the log reserve, so that a drive of an earlier release keeps its capacity.
  const uint64_t version_reserve_count_ = geometry_.log_zone_count * slots_per_zone_ / 4;
  uint64_t capacity_block_count_ = 0;
};

}  // namespace twinblock::store
