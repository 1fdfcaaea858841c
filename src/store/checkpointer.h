// Writes one checkpoint: merges the log tail into the map pages, reclaims log zones and moves the log start.
#pragma once

#include "store/scheduler/pacer.h"

namespace twinblock::store {

class Checkpointer {
 public:
  explicit Checkpointer(StoreState& state) : state_(state), pacer_(state) {}

  // With `is_space_short`, evacuates as much as fits. Returns whether it freed more space than it used.
  // A failure is recorded in the drive. Precondition: the invariant of the space budget holds.
  Task<bool> write_next_checkpoint(bool is_space_short, uint64_t max_deferred_count = 0);

  bool is_throttling() const { return pacer_.is_throttling(); }
  bool is_behind() const { return pacer_.is_behind(); }

 private:
  struct Candidate {
    uint32_t zone = 0;
    uint32_t live_count = 0;
  };

  Task<std::vector<Candidate>> list_candidates();
  // Marks the log zones with the fewest live blocks, and returns an upper bound of the blocks to move.
  Task<uint64_t> select_zones_to_evacuate(bool is_space_short);
  // The same for slot zones, after `selected_count` blocks. Each of `retained_count` zones needs one in
  // exchange.
  Task<uint64_t> select_slot_zones(bool is_space_short, uint32_t retained_count, uint64_t selected_count);
  Task<Status> write_superblocks(const LogPosition& log_start, std::span<const Sector> checkpoint_sectors);
  Task<uint64_t> release_freed_space();

  StoreState& state_;
  Pacer pacer_;
};

}  // namespace twinblock::store
