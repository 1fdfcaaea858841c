#include "store/lost_page_reader.h"

namespace twinblock::store {
namespace {

// Needs no pin: the checksums reject the page and its blocks if a checkpoint reuses their space meanwhile.
Task<> append_restored_runs(StoreState& state, std::span<const HashedEntry> extents, BlockRun mark,
                            RunBuffer& result) {
  for (uint32_t block = mark.first_block;
       block < mark.get_end_block() && result.runs.size() < kMaxDataBlockCount;) {
    while (!extents.empty() && extents.front().get_end_block() <= block) extents = extents.subspan(1);
    if (extents.empty()) co_return;
    const HashedEntry& extent = extents.front();
    const bool is_unwritten = extent.get_first_block() > block;
    const uint32_t end_block =
        std::min(mark.get_end_block(), is_unwritten ? extent.get_first_block() : extent.get_end_block());
    BlockRun run{.first_block = block,
                 .block_count = end_block - block,
                 .version = {mark.version.major, mark.version.minor + 1},
                 .flags = kRunUnsettled};
    block = end_block;
    if (is_unwritten || extent.flags == kRunZero) {
      run.flags |= kRunZero;
    } else {
      if (!extent.has_data()) continue;
      const Buffer data = co_await state.drive.reread_block(extent);
      if (data.empty()) continue;
      run.checksum = extent.checksum;
      result.data.append(data);
    }
    result.runs.push_back(run);
  }
}

}  // namespace

Task<Status> read_lost_blocks(StoreState& state, BlockReader& reader, BlockRange page_range,
                              RunBuffer& result) {
  result = {};
  for (const LostLeaf& lost : state.list_lost_leaves(page_range.segment.group_id)) {
    if (lost.get_range() != page_range || !result.runs.empty()) continue;
    RunBuffer metadata;
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await reader.read(page_range, ReadMode::kMetadata, 0, metadata));
    if (std::ranges::none_of(metadata.runs, std::bind_front(&LostLeaf::explains_mark, &lost))) continue;
    const MapPage page = co_await state.pages.reread_page(lost.leaf);
    for (const BlockRun& run : metadata.runs) {
      if (lost.explains_mark(run)) co_await append_restored_runs(state, page.extents, run, result);
    }
  }
  co_return state.drive.get_failure();
}

}  // namespace twinblock::store
