#include "target/recovery/retained_blocks.h"

#include "io/task_scope.h"
#include "target/recovery/replica_context.h"
#include "target/recovery/run_cursor.h"

namespace twinblock {
namespace {

// As many as a full mirror can list as torn.
constexpr size_t kMaxDriveBlockCount = 65536;
constexpr size_t kLoadBatchSize = 256;
// The group's IO waits for the load.
constexpr Duration kLoadTimeout = 1s;
constexpr size_t kMaxRetainedDiscardCount = 256;
constexpr size_t kMaxReplacedContentCount = 1024;

}  // namespace

Task<> RetainedBlocks::load_unsettled_blocks(Environment& environment, BlockStore& store, GroupId group_id,
                                             size_t drive_block_count) {
  const size_t free_count = kMaxDriveBlockCount - std::min(kMaxDriveBlockCount, drive_block_count);
  std::vector<std::pair<SegmentId, BlockRun>> blocks;
  for (BlockRange range : store.list_unsettled({.group_id = group_id, .max_range_count = free_count})) {
    while (range.block_count > 0 && blocks.size() < free_count) {
      RunBuffer unsettled;
      if (!(co_await store.read(range, ReadMode::kUnsettled, unsettled)).is_ok()) co_return;
      for (const BlockRun& run : unsettled.runs) {
        if (run.has_flag(kRunZero) && discards_.size() < kMaxRetainedDiscardCount)
          discards_.emplace_back(range.segment, run);
        if (run.has_data() || run.has_flag(kRunTorn)) blocks.emplace_back(range.segment, run);
      }
      remove_prefix(range, unsettled.covered_block_count);
    }
  }
  const TimePoint deadline = environment.get_time() + kLoadTimeout;
  TaskScope reads(environment);
  for (size_t read_count = 0; const auto& [segment, run] : blocks) {
    const BlockRange block = get_run_range(segment, run);
    reads.spawn(run.has_data() ? load_block(store, block) : load_previous_content(store, block, run.version));
    if (++read_count % kLoadBatchSize != 0) continue;
    co_await reads.wait_for_all();
    if (environment.get_time() >= deadline) break;
    co_await sleep_for(environment, 0s);
  }
  co_await reads.wait_for_all();
}

Task<> RetainedBlocks::load_block(BlockStore& store, BlockRange block) {
  RunBuffer content;
  const Status status = co_await store.read(block, ReadMode::kData, content);
  if (status.is_ok() && !content.data.empty()) blocks_[block] = std::move(content);
  if (std::max(blocks_.size(), replaced_contents_.size()) >= kMaxReplacedContentCount) co_return;
  std::vector<RunBuffer> replaced_contents = co_await store.read_replaced_contents(block);
  for (RunBuffer& replaced : replaced_contents) {
    const Version version = replaced.runs.front().version;
    replaced_contents_[{block, version}] = std::move(replaced);
  }
}

Task<> RetainedBlocks::load_previous_content(BlockStore& store, BlockRange block, Version torn_version) {
  RunBuffer content;
  const Status status = co_await store.read_previous_content(block, content);
  if (status.is_ok() &&
      (get_block_state(content, block.first_block).flags & (kRunSuspect | kRunDamaged | kRunLost)) == 0)
    previous_contents_[{block, torn_version}] = std::move(content);
}

std::optional<RetainedBlock> RetainedBlocks::find_previous_content(const BlockRange& block,
                                                                   Version torn_version) const {
  const auto entry = previous_contents_.find({block, torn_version});
  if (entry == previous_contents_.end()) return std::nullopt;
  return RetainedBlock{get_block_state(entry->second, block.first_block), entry->second.data};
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
  const BlockRange block{segment, damaged.first_block, 1};
  const auto replaced = replaced_contents_.find({block, damaged.version});
  if (replaced != replaced_contents_.end() && is_intact_copy(replaced->second.runs.front(), damaged))
    return replaced->second.data;
  const auto entry = blocks_.find(block);
  if (entry == blocks_.end() || !is_intact_copy(entry->second.runs.front(), damaged)) return {};
  return entry->second.data;
}

}  // namespace twinblock
