#pragma once

#include <functional>
#include <vector>

#include "protocol/volume_layout.h"

namespace twinblock {

// The lost blocks (R5) of one volume, without a limit. It stores ranges of segments, because a lost group
// has one byte range in every stripe.
class LostBlockSet {
 public:
  using RangeVisitor = std::function<void(uint64_t offset_bytes, uint64_t size_bytes)>;

  LostBlockSet() = default;
  explicit LostBlockSet(VolumeLayout layout) : layout_(std::move(layout)) {}

  // Precondition: `range` is not empty. It may be in any layer.
  void add_blocks(const BlockRange& range) { ranges_.push_back(range); }
  // Visits the maximal byte ranges in ascending order.
  void visit_ranges(const RangeVisitor& visitor) const;

 private:
  VolumeLayout layout_{pb::VolumeRecord()};
  std::vector<BlockRange> ranges_;
};

}  // namespace twinblock
