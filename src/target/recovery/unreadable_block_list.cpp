#include "target/recovery/unreadable_block_list.h"

#include <set>

#include "base/random.h"
#include "client/io/io_context.h"
#include "protocol/lost_range_list.h"
#include "target/recovery/replica_context.h"
#include "target/recovery/run_cursor.h"

namespace twinblock {
namespace {

constexpr uint32_t kMaxReportedUnreadableBlockCount = 16;

uint64_t hash_block(const BlockRange& block, Version version) {
  uint64_t hash = 0;
  for (const uint64_t value : {to_integer(block.segment.namespace_id), uint64_t{block.segment.index},
                               uint64_t{block.first_block}, version.major, version.minor})
    hash = Random(hash + value)();
  return hash;
}

}  // namespace

bool UnreadableBlockList::contains(const SegmentId& segment, const BlockRun& run) const {
  const auto entry = blocks_.find(get_run_range(segment, run));
  return entry != blocks_.end() && entry->second.run.version == run.version;
}

bool UnreadableBlockList::insert(const SegmentId& segment, const BlockRun& run) {
  TWINBLOCK_CHECK(run.has_flag(kRunDamaged) && run.block_count == 1);
  if (contains(segment, run)) return false;
  if (blocks_.size() >= kMaxBlockCount && block_counts_.contains(segment.get_volume_id())) {
    is_complete_ = false;
    return false;
  }
  if (blocks_.insert_or_assign(get_run_range(segment, run), Entry{run}).second)
    ++block_counts_[segment.get_volume_id()];
  on_insertion_();
  return true;
}

void UnreadableBlockList::set_awaits_space(const BlockRange& block, bool awaits_space) {
  if (const auto entry = blocks_.find(block); entry != blocks_.end())
    entry->second.awaits_space = awaits_space;
}

bool UnreadableBlockList::is_awaiting_space(const BlockRange& block) const {
  const auto entry = blocks_.find(block);
  return entry != blocks_.end() && entry->second.awaits_space;
}

void UnreadableBlockList::erase_block(const BlockRange& block) {
  if (blocks_.erase(block) == 0 || --block_counts_.at(block.segment.get_volume_id()) > 0) return;
  block_counts_.erase(block.segment.get_volume_id());
  may_lack_volume_ = !is_complete_;
}

void UnreadableBlockList::clear() {
  blocks_.clear();
  block_counts_.clear();
  is_complete_ = true;
}

std::vector<BlockRange> UnreadableBlockList::list_blocks(uint32_t flags) const {
  std::vector<BlockRange> ranges;
  for (const auto& [range, entry] : blocks_) {
    if ((entry.run.flags & flags) == flags) ranges.push_back(range);
  }
  return ranges;
}

Task<Status> UnreadableBlockList::refresh_block(BlockStore& store, BlockRange block) {
  if (!blocks_.contains(block)) co_return Status();
  RunBuffer content;
  TWINBLOCK_CO_RETURN_IF_ERROR(co_await store.read(block, ReadMode::kMetadata, content));
  const auto entry = blocks_.find(block);
  if (entry == blocks_.end()) co_return Status();
  if (const BlockRun run = get_block_state(content, block.first_block); run.has_flag(kRunDamaged)) {
    entry->second.run = run;
    co_return Status();
  }
  erase_block(block);
  co_return Status();
}

Task<> UnreadableBlockList::erase_readable_blocks(BlockStore& store, std::optional<BlockRange> range) {
  for (const BlockRange& block : list_blocks()) {
    if (range && !is_overlapping(*range, block)) continue;
    if (!(co_await refresh_block(store, block)).is_ok()) co_return;
  }
}

pb::UnreadableBlocks UnreadableBlockList::make_report(const VolumeCatalog& volumes, BlockStore& store) const {
  pb::UnreadableBlocks report;
  LostRangeList ranges;
  std::set<VolumeId> listed_volume_ids;
  for (const auto& [block, entry] : blocks_) {
    const VolumeId volume_id = block.segment.get_volume_id();
    const VolumeLayout* layout = volumes.find_layout(volume_id);
    if (layout == nullptr || entry.awaits_space || volumes.is_in_removed_layer(block.segment)) continue;
    // The manager derives the health of each volume from the ranges.
    if (listed_volume_ids.insert(volume_id).second || report.block_count() < kMaxReportedUnreadableBlockCount)
      ranges.add_blocks(block, *layout, volumes.get_size_bytes(volume_id) / kBlockSize);
    report.set_block_count(report.block_count() + 1);
    report.set_block_set_hash(report.block_set_hash() + hash_block(block, entry.run.version));
    if (entry.run.has_flag(kRunTorn)) {
      report.set_torn_block_count(report.torn_block_count() + 1);
    } else if (!store.has_damaged_data(block.segment, entry.run)) {
      report.set_dataless_block_count(report.dataless_block_count() + 1);
    }
  }
  for (pb::LostRange& range : ranges.take_ranges()) *report.add_ranges() = std::move(range);
  return report;
}

}  // namespace twinblock
