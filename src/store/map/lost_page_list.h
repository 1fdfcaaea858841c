// R10: the damaged map pages that checkpoints have replaced by suspect blocks. The fault may be transient, so
// such a page and its blocks keep their space for as long as one of those blocks is suspect or lost.
#pragma once

#include <string>
#include <vector>

#include "store/disk_format.h"

namespace twinblock::store {

struct LostLeaf {
  SegmentId segment;
  Leaf leaf;

  // Whether `extent` is suspect because this page was lost.
  bool explains_extent(const MapEntry& extent) const;
  BlockRange get_range() const {
    return {segment, static_cast<uint32_t>(leaf.first_block),
            static_cast<uint32_t>(leaf.end_block - leaf.first_block)};
  }
  bool operator==(const LostLeaf& other) const {
    return std::ranges::equal(get_object_bytes(*this), get_object_bytes(other));
  }
};
static_assert(sizeof(LostLeaf) == 56);

struct LostPageList {
  struct ReadablePage {
    LostLeaf lost;
    std::vector<HashedEntry> extents;
  };

  // A checkpoint saves the leaves as a record with this key.
  static constexpr std::string_view kRecordKey = "lost-pages/1";

  bool overlaps(const BlockRange& range) const;

  std::vector<LostLeaf> leaves;
  std::vector<ReadablePage>
      readable_pages;  // The next checkpoint puts them in place of their suspect blocks.
};

}  // namespace twinblock::store
