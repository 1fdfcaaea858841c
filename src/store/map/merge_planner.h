// The first pass of a checkpoint, which needs no IO. It adds each frozen overlay to the deferred extents of
// its segment, and selects the segments whose deferred extents are merged into map pages.
#pragma once

#include "store/scheduler/pacer.h"

namespace twinblock::store {

struct MergePlan {
  std::vector<bool> is_selected;  // By the index of the segment in the snapshot.
  uint64_t page_count = 0;        // An estimate of the pages that the merge writes.
};

// Selects the segments with the most extents per page, until at most `max_deferred_count` extents remain.
Task<MergePlan> plan_merge(StoreState& state, Pacer& pacer, const BlockMap::Snapshot& snapshot,
                           uint64_t max_deferred_count);

}  // namespace twinblock::store
