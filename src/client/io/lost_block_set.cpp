#include "client/io/lost_block_set.h"

#include <algorithm>
#include <queue>

namespace twinblock {

void LostBlockSet::visit_ranges(const RangeVisitor& visitor) const {
  using Cursor = std::pair<uint64_t, BlockRange>;  // With the first volume block of the range.
  std::priority_queue<Cursor, std::vector<Cursor>, std::greater<>> cursors;
  const auto add_cursor = [&](const BlockRange& range) {
    cursors.emplace(layout_.get_volume_block(range.segment, range.first_block), range);
  };
  std::ranges::for_each(ranges_, add_cursor);
  while (!cursors.empty()) {
    const uint64_t first_block = cursors.top().first;
    uint64_t end_block = first_block;
    while (!cursors.empty() && cursors.top().first <= end_block) {
      auto [block, range] = cursors.top();
      cursors.pop();
      const uint32_t block_count = layout_.locate_blocks(block, range.block_count).block_count;
      end_block = std::max(end_block, block + block_count);
      range.first_block += block_count;
      range.block_count -= block_count;
      if (range.block_count > 0) add_cursor(range);
    }
    visitor(first_block * kBlockSize, (end_block - first_block) * kBlockSize);
  }
}

}  // namespace twinblock
