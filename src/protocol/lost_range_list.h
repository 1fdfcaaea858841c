#pragma once

#include <map>
#include <span>
#include <vector>

#include "protocol/topology.pb.h"
#include "protocol/volume_layout.h"

namespace twinblock {

// For each group. Beyond this, one range for each volume covers all of its further lost blocks, and has
// may_include_intact_blocks unless they are contiguous.
constexpr size_t kMaxLostRangeCount = 65536;

// Converts lost blocks (R5) to byte ranges of their volumes. Segments interleave in a volume, so the ranges
// of the segments are joined afterwards.
class LostRangeList {
 public:
  explicit LostRangeList(size_t group_count = 1) : max_range_count_(group_count * kMaxLostRangeCount) {}

  // Ignores the blocks from `volume_block_count` on.
  void add_blocks(BlockRange range, const VolumeLayout& layout, uint64_t volume_block_count);
  // Sorted and disjoint.
  std::vector<pb::LostRange> take_ranges();

 private:
  struct VolumeRange {
    VolumeId volume_id{};
    uint64_t first_block = 0;
    uint64_t end_block = 0;
    uint64_t lost_block_count = 0;
    auto operator<=>(const VolumeRange&) const = default;
  };

  void add_range(const VolumeRange& range, bool is_full);

  size_t max_range_count_;
  std::vector<VolumeRange> ranges_;
  std::map<VolumeId, VolumeRange> covering_ranges_;
};

// Marks the ranges that may be covering ranges, if `group_ranges` is from a release that marks none.
void mark_covering_ranges(std::span<pb::LostRange> group_ranges);

}  // namespace twinblock
