#include "target/recovery/lost_block_counter.h"

#include "protocol/lost_range_list.h"
#include "store/retaining_mark.h"
#include "store/run_scanner.h"
#include "target/recovery/version_namespaces.h"

namespace twinblock {
namespace {

constexpr int kPauseFactor = 20;  // Of the duration of a scan.

}  // namespace

std::map<SegmentId, uint64_t> LostBlockCounter::list_hints() const {
  std::map<SegmentId, uint64_t> hints = store_.list_loss_hints();
  std::erase_if(hints, [](const auto& hint) { return is_version_namespace(hint.first.namespace_id); });
  return hints;
}

void LostBlockCounter::update_counts() {
  if (!tasks_.is_empty()) return;
  std::map<SegmentId, uint64_t> hints = list_hints();
  std::erase_if(counts_, [&](const auto& entry) { return !hints.contains(entry.first); });
  if (!hints.empty()) tasks_.spawn(count_segments(std::move(hints)));
}

void LostBlockCounter::invalidate_counts(GroupId group_id) {
  for (const auto& [segment, change_count] : list_hints()) {
    if (segment.group_id != group_id) continue;
    counts_[segment].change_count.reset();
    tasks_.cancel_all();
  }
  update_counts();
}

Task<> LostBlockCounter::count_segments(std::map<SegmentId, uint64_t> hints) {
  const TimePoint start = agent_.environment.get_time();
  for (const auto& [segment, change_count] : hints) {
    if (agent_.volumes.find_layout(segment.get_volume_id()) == nullptr) continue;
    const uint64_t size_bytes = agent_.volumes.get_size_bytes(segment.get_volume_id());
    const SegmentCount& previous = counts_[segment];
    if (previous.change_count == change_count && previous.volume_size_bytes == size_bytes) continue;
    const SegmentCount count{.change_count = change_count, .volume_size_bytes = size_bytes};
    co_await count_segment(segment, count);
  }
  const Duration scan_time = agent_.environment.get_time() - start;
  co_await sleep_for(agent_.environment, std::min<Duration>(kPauseFactor * scan_time, 5s + scan_time));
}

Task<> LostBlockCounter::count_segment(SegmentId segment, SegmentCount count) {
  LostRangeList ranges(kMaxSegmentBlockCount / kMaxLostRangeCount);
  bool has_lost_run = false;
  RunScanner scanner(store_, {segment, 0, kMaxSegmentBlockCount}, ReadMode::kMetadata);
  while (co_await scanner.read_next()) {
    const VolumeLayout* layout = agent_.volumes.find_layout(segment.get_volume_id());
    if (layout == nullptr) co_return;
    const bool is_in_layout = layout->find_segment(segment).has_value();
    for (const BlockRun& run : scanner.get_runs()) {
      if (!run.has_flag(kRunLost)) continue;
      has_lost_run = true;
      count.has_retained_data |= is_retaining_mark(run);
      if (is_in_layout)
        ranges.add_blocks(get_run_range(segment, run), *layout, count.volume_size_bytes / kBlockSize);
    }
    co_await yield_at_low_priority(agent_.environment, RecoveryThrottle::kMaxDeferral);
  }
  if (!scanner.get_status().is_ok()) co_return;
  for (const pb::LostRange& range : ranges.take_ranges()) {
    if (count.block_count == 0) count.first_range = range;
    count.block_count += range.size_bytes() / kBlockSize;
  }
  for (const KeptPage& page : store_.list_lost_pages(segment.group_id))
    count.has_retained_data |= page.range.segment == segment;
  count.has_retained_data |= !store_.list_retained_torn_blocks({segment, 0, kMaxSegmentBlockCount}).empty();
  if (!has_lost_run) store_.erase_loss_hint(segment, *count.change_count);
  counts_[segment] = std::move(count);
}

void LostBlockCounter::add_to_report(pb::DriveReport& report,
                                     const std::function<bool(const SegmentId&)>& is_retained) const {
  std::map<GroupId, pb::UnreadableBlocks> groups;
  std::set<std::pair<GroupId, VolumeId>> listed_volumes;
  for (const auto& [segment, count] : counts_) {
    if (count.block_count == 0 || agent_.volumes.find_layout(segment.get_volume_id()) == nullptr) continue;
    pb::UnreadableBlocks& blocks = groups[segment.group_id];
    blocks.set_group_id(to_integer(segment.group_id));
    blocks.set_block_count(std::min<uint64_t>(blocks.block_count() + count.block_count, UINT32_MAX));
    if (count.has_retained_data) blocks.set_has_retained_data(true);
    if (listed_volumes.emplace(segment.group_id, segment.get_volume_id()).second)
      *blocks.add_ranges() = count.first_range;
  }
  for (const auto& [segment, change_count] : list_hints()) {
    const auto count = counts_.find(segment);
    const bool is_counted = count != counts_.end() && count->second.change_count.has_value();
    if (is_counted && count->second.change_count == change_count && !is_retained(segment)) continue;
    pb::UnreadableBlocks& blocks = groups[segment.group_id];
    blocks.set_group_id(to_integer(segment.group_id));
    if (is_retained(segment) ||
        (!is_counted && agent_.volumes.find_layout(segment.get_volume_id()) != nullptr))
      blocks.set_has_uncounted_marks(true);
  }
  for (auto& [group_id, blocks] : groups) *report.add_lost_blocks() = std::move(blocks);
}

}  // namespace twinblock
