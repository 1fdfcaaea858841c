// Restores the invariant that no slot is allocatable while anything refers to it.
//
// Release 1.2.0 could give the slot of a live block or page to a second one. Replacing either of the two then
// freed the slot of the other, so each repair destroyed another block. Only a scan of all map pages finds
// such slots. It runs before the first allocation, unless the checkpoint says that the references are
// verified.
#pragma once

#include "store/store_state.h"

namespace twinblock::store {

// An intact block in a zone that the log has taken, and is about to stamp. It is marked as damaged, so that a
// write of its version applies.
struct EndangeredBlock {
  SegmentId segment;
  BlockRun run;
  Buffer data;
};

class ReferenceVerifier {
 public:
  explicit ReferenceVerifier(StoreState& state) : state_(state), references_(state.geometry) {}

  // Between the replay and ZoneAllocator::finish_restore(). Reserves every slot that has a reference, and
  // marks the blocks that a shared slot has destroyed as damaged.
  Task<> restore_references();
  // After ZoneAllocator::finish_restore().
  Task<> finish_restore();
  std::vector<EndangeredBlock> take_endangered_blocks() { return std::move(endangered_blocks_); }

 private:
  struct Reference {
    Sector sector{};
    bool is_in_tail = false;     // The checkpoint does not have it.
    Segment* segment = nullptr;  // Null for a page.
    HashedEntry extent;
    bool is_in_version_list = false;
  };
  using Visitor = std::function<void(const Reference&)>;

  // These two return false if a map page is unreadable.
  Task<bool> visit_references(Visitor visit);
  Task<bool> visit_map_pages(Segment& segment, const Visitor& visit);
  Task<> mark_destroyed_blocks(std::vector<Reference> blocks);
  void mark_block(Reference block, bool should_invalidate_hash);
  static bool is_newest_version(const Reference& block);

  StoreState& state_;
  SlotReferences references_;
  std::set<Sector> invalid_slots_;  // Shared, or free in spite of a reference.
  std::vector<EndangeredBlock> endangered_blocks_;
};

}  // namespace twinblock::store
