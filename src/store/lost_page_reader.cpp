#include "store/lost_page_reader.h"

#include "store/run_hash.h"

namespace twinblock::store {
namespace {

KeptPage describe_page(const LostLeaf& lost) { return {lost.get_range(), get_page_tag(lost.leaf.digest)}; }

// Needs no pin: the checksums reject the page and its blocks if a checkpoint reuses their space meanwhile.
Task<> append_page_runs(MapState& state, std::span<const HashedEntry> extents, BlockRun requested,
                        RunBuffer& result) {
  for (uint32_t block = requested.first_block;
       block < requested.get_end_block() && result.runs.size() < kMaxDataBlockCount;) {
    while (!extents.empty() && extents.front().get_end_block() <= block) extents = extents.subspan(1);
    if (extents.empty()) co_return;
    const HashedEntry& extent = extents.front();
    const bool is_gap = extent.get_first_block() > block;
    const uint32_t end_block =
        std::min(requested.get_end_block(), is_gap ? extent.get_first_block() : extent.get_end_block());
    const BlockRun run =
        is_gap ? BlockRun{.first_block = block, .block_count = end_block - block, .flags = kRunZero}
               : extent.get_slice(block, end_block).to_run();
    block = end_block;
    if (run.has_data()) {
      const Buffer data = co_await state.drive.reread_block(extent);
      if (data.empty()) continue;
      result.data.append(data);
    } else if (run.get_state_flags() != kRunZero) {
      continue;
    }
    result.runs.push_back(run);
  }
}

}  // namespace

std::vector<KeptPage> list_lost_pages(MapState& state, GroupId group_id) {
  std::vector<KeptPage> pages;
  if (state.counters.damaged_page_count == 0 && state.map.get_lost_pages().leaves.empty()) return pages;
  for (const LostLeaf& lost : state.list_lost_leaves(group_id)) pages.push_back(describe_page(lost));
  std::ranges::sort(pages, {}, &KeptPage::range);
  return pages;
}

Task<Status> read_lost_page(MapState& state, KeptPage page, RunList blocks, RunBuffer& result) {
  result = {};
  const std::vector<LostLeaf> leaves = state.list_lost_leaves(page.range.segment.group_id);
  if (const auto lost = std::ranges::find(leaves, page, describe_page); lost != leaves.end()) {
    const MapPage content = co_await state.pages.reread_page(lost->leaf);
    for (const BlockRun& requested : blocks)
      co_await append_page_runs(state, content.extents, requested, result);
  }
  co_return state.drive.get_failure();
}

}  // namespace twinblock::store
