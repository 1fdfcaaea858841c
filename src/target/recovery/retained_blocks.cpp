#include "target/recovery/retained_blocks.h"

#include "io/task_scope.h"

namespace twinblock {
namespace {

constexpr size_t kMaxRetainedBlockCount = 256;

}  // namespace

Task<> RetainedBlocks::load_unsettled_blocks(Environment& environment, BlockStore& store, GroupId group_id) {
  size_t free_count = kMaxRetainedBlockCount - blocks_.size();
  TaskScope reads(environment);
  for (const BlockRange& range :
       store.list_unsettled({.group_id = group_id, .max_range_count = free_count})) {
    RunBuffer unsettled;
    if (!(co_await store.read(range, ReadMode::kUnsettled, unsettled)).is_ok()) break;
    for (const BlockRun& run : unsettled.runs) {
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

ByteSpan RetainedBlocks::find_intact_copy(const SegmentId& segment, const BlockRun& damaged) const {
  const auto entry = blocks_.find({segment, damaged.first_block, 1});
  if (entry == blocks_.end() || !is_intact_copy(entry->second.runs.front(), damaged)) return {};
  return entry->second.data;
}

}  // namespace twinblock
