#include "target/recovery/retained_blocks.h"

#include "io/task_scope.h"
#include "target/recovery/run_cursor.h"

namespace twinblock {
namespace {

constexpr size_t kMaxRetainedBlockCount = 256;
constexpr size_t kMaxRetainedDiscardCount = 256;

}  // namespace

Task<> RetainedBlocks::load_unsettled_blocks(Environment& environment, BlockStore& store, GroupId group_id) {
  size_t free_count = kMaxRetainedBlockCount - blocks_.size();
  TaskScope reads(environment);
  for (const BlockRange& range :
       store.list_unsettled({.group_id = group_id, .max_range_count = free_count})) {
    RunBuffer unsettled;
    if (!(co_await store.read(range, ReadMode::kUnsettled, unsettled)).is_ok()) break;
    for (const BlockRun& run : unsettled.runs) {
      if (run.has_flag(kRunZero) && discards_.size() < kMaxRetainedDiscardCount)
        discards_.emplace_back(range.segment, run);
      if (!run.has_data() || free_count == 0) continue;
      --free_count;
      reads.spawn(load_block(store, {range.segment, run.first_block, 1}));
    }
  }
  co_await reads.wait_for_all();
}

Task<> RetainedBlocks::load_block(BlockStore& store, BlockRange block) {
  RunBuffer content;
  const Status status = co_await store.read(block, ReadMode::kData, content);
  if (status.is_ok() && !content.data.empty()) blocks_[block] = std::move(content);
}

std::optional<RetainedBlock> RetainedBlocks::find_block(const BlockRange& block) const {
  std::optional<RetainedBlock> result;
  if (const auto entry = blocks_.find(block); entry != blocks_.end())
    result = {entry->second.runs.front(), entry->second.data};
  for (const auto& [segment, discard] : discards_) {
    const BlockRun run = RunCursor({&discard, 1}).get_run(block.first_block, block.get_end_block());
    if (segment == block.segment && run.has_flag(kRunUnsettled) && (!result || is_newer(run, result->run)))
      result = {run, {}};
  }
  return result;
}

ByteSpan RetainedBlocks::find_intact_copy(const SegmentId& segment, const BlockRun& damaged) const {
  const auto entry = blocks_.find({segment, damaged.first_block, 1});
  if (entry == blocks_.end() || !is_intact_copy(entry->second.runs.front(), damaged)) return {};
  return entry->second.data;
}

}  // namespace twinblock
