// R8: the overlay extents that the last unsettled writes have replaced. Their space is not pinned, so a
// reader must verify the data by its hash.
#pragma once

#include <boost/circular_buffer.hpp>
#include <ranges>
#include <vector>

#include "store/map/segment.h"

namespace twinblock::store {

class ReplacedExtents {
 public:
  // Call before `extent` enters the active overlay.
  void note_write(const Segment& segment, const HashedEntry& extent) {
    for (auto cursor = segment.active.extents.find(extent.get_first_block());
         cursor.starts_before(extent.get_end_block()); cursor.advance()) {
      if (cursor->has_data()) extents_.push_back({segment.id, *cursor});
    }
  }

  // The newest is first.
  std::vector<HashedEntry> list_extents(const BlockRange& block) const {
    std::vector<HashedEntry> extents;
    for (const auto& [segment, extent] : std::views::reverse(extents_)) {
      if (extent.get_first_block() == block.first_block && segment == block.segment)
        extents.push_back(extent);
    }
    return extents;
  }

 private:
  static constexpr size_t kMaxExtentCount = 1024;

  boost::circular_buffer<std::pair<SegmentId, HashedEntry>> extents_{kMaxExtentCount};
};

}  // namespace twinblock::store
