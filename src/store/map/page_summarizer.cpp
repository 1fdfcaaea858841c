#include "store/map/page_summarizer.h"

#include "base/checksum.h"
#include "store/run_hash.h"

namespace twinblock::store {
namespace {

constexpr size_t kMaxPageCount = 32;
constexpr size_t kMaxInlinePageCount = 16;  // On tmpfs, the event loop copies the pages itself.

// Hidden, torn and marked blocks change the result of a read, but no leaf.
bool can_use_leaf_digests(StoreState& state, const Segment& segment) {
  const BlockRange range{segment.id, 0, kMaxSegmentBlockCount};
  return segment.leaves.size() > 1 && !segment.has_inline_leaves() && segment.hidden.extents.is_empty() &&
         !state.map.get_loss_hints().contains(segment.id) &&
         state.map.get_torn_blocks().list_blocks(range).empty() &&
         state.map.get_damage_marks().list_due_blocks(range, kNoDeadline).empty();
}

// The leaves of the pages with which `range` starts, as far as they lie inside it.
std::vector<Leaf> select_leaves(const StoreState& state, const Segment& segment, const BlockRange& range) {
  const size_t max_count = state.drive.is_inline() ? kMaxInlinePageCount : kMaxPageCount;
  std::vector<Leaf> leaves;
  for (auto leaf = segment.find_leaf(range.first_block);
       leaf != segment.leaves.end() && leaves.size() < max_count && leaf->first_block >= range.first_block &&
       leaf->end_block <= range.get_end_block() && leaf->digest != 0 && !state.pages.needs_rewrite(*leaf);
       ++leaf)
    leaves.push_back(*leaf);
  return leaves;
}

template <typename Extents>
bool has_only_data(const Extents& extents, const BlockRange& range) {
  auto cursor = extents.find(range.first_block);
  while (cursor.starts_before(range.get_end_block()) && cursor->has_data()) cursor.advance();
  return !cursor.starts_before(range.get_end_block());
}

// Consumes the `unmerged` blocks up to the end of the page. Returns false if the page is damaged, or has a
// mark.
bool try_add_page(const Leaf& leaf, ByteSpan page, RunSpan& unmerged, RangeDigest& digest) {
  if (compute_crc32c(page.first(leaf.extent_count * sizeof(MapEntry))) != leaf.checksum) return false;
  RangeDigest sum = digest;
  sum.hash += leaf.digest;
  sum.run_count += leaf.extent_count;
  for (size_t index = 0; index < leaf.extent_count; ++index) {
    const auto extent = load_object<MapEntry>(page.subspan(index * sizeof(MapEntry)));
    if (extent.has_data()) {
      ++sum.data_block_count;
    } else if ((extent.flags & kRunZero) == 0) {
      return false;
    }
    for (; !unmerged.empty() && unmerged.front().first_block < extent.get_end_block();
         unmerged = unmerged.subspan(1)) {
      const uint32_t block = unmerged.front().first_block;
      const bool is_replacement = block >= extent.get_first_block();
      sum.hash += hash_page_run(unmerged.front());
      if (is_replacement) sum.hash -= hash_run(extent.to_run(), block, block + 1);
      if (is_replacement && extent.has_data()) continue;
      ++sum.data_block_count;
      ++sum.run_count;
    }
  }
  digest = sum;
  return true;
}

}  // namespace

Task<Result<PageSummary>> summarize_pages(StoreState& state, BlockRange range) {
  Operation operation(state.order, Operation::Kind::kRead, range);
  if (operation.is_blocked()) co_await operation.wait_for_grant();
  TWINBLOCK_CO_RETURN_IF_ERROR(state.drive.get_failure());
  Segment* segment = state.map.find_segment(range.segment);
  if (segment == nullptr || !can_use_leaf_digests(state, *segment)) co_return PageSummary{range.block_count};
  const auto first_leaf = segment->find_leaf(range.first_block);
  if (first_leaf == segment->leaves.end() || first_leaf->digest == 0)
    co_return PageSummary{range.block_count};
  const PageSummary first_page{
      std::min<uint32_t>(first_leaf->end_block - range.first_block, range.block_count)};
  const std::vector<Leaf> leaves = select_leaves(state, *segment, range);
  if (leaves.empty()) co_return first_page;
  range.block_count = leaves.back().end_block - range.first_block;

  const uint64_t sequence = segment->last_record_sequence;
  const RangeDigest* cached_digest = segment->digests.find_digest(sequence, range);
  if (cached_digest != nullptr && state.log.is_durable(state.read_barrier_sequence))
    co_return PageSummary{range.block_count, *cached_digest};
  if (!has_only_data(segment->active.extents, range) || !has_only_data(segment->frozen.extents, range) ||
      !has_only_data(segment->deferred, range))
    co_return PageSummary{range.block_count};
  // A merge may move these extents into new pages during the read, but the pin keeps the old pages.
  std::vector<BlockRun> unmerged_runs;
  unmerged_runs.reserve(8 * leaves.size());
  SegmentScanner(*segment, state.pages)
      .scan_unmerged(
          range.first_block, range.get_end_block(),
          [&](const MapEntry& extent) {
            unmerged_runs.push_back(extent.to_run());
            return true;
          },
          [](uint32_t /*gap_first*/, uint32_t gap_end) { return gap_end; });
  const AddressPins::Pin pin(state.pins);
  operation.finish();
  // A later write may join a record that is not durable, and then has the same sequence.
  const bool is_durable = state.log.is_durable(sequence);
  TWINBLOCK_CO_RETURN_IF_ERROR(
      co_await state.log.wait_until_durable(std::max(sequence, state.read_barrier_sequence)));

  SectorList sectors;
  for (const Leaf& leaf : leaves) sectors.push_back(leaf.get_sector());
  const Buffer pages = co_await state.drive.read_blocks(std::move(sectors));
  TWINBLOCK_CO_RETURN_IF_ERROR(state.drive.get_failure());
  RunSpan unmerged = unmerged_runs;
  RangeDigest digest;
  for (size_t index = 0; index < leaves.size(); ++index) {
    if (!try_add_page(leaves[index], ByteSpan(pages).subspan(index * kBlockSize), unmerged, digest))
      co_return PageSummary{range.block_count};
  }
  segment = state.map.find_segment(range.segment);
  // A merge during the read may have stored suspect extents, which does not change the sequence.
  if (segment != nullptr && is_durable &&
      std::ranges::equal(leaves, select_leaves(state, *segment, range), {}, &Leaf::get_sector,
                         &Leaf::get_sector))
    segment->digests.insert_digest(sequence, range, digest);
  co_return PageSummary{range.block_count, digest};
}

}  // namespace twinblock::store
