#include "target/recovery/scrub.h"

#include <algorithm>
#include <optional>

namespace twinblock {
namespace {

constexpr std::string_view kPositionKey = "scrub-position/1";
constexpr Duration kPositionSaveInterval = 10min;
// Bounds a pause, which is computed from the amount of data at its start.
constexpr Duration kMaxPause = 10s;
// One read occupies the shard for about 20 us. A pause follows several, so that an idle target rarely wakes.
constexpr uint32_t kSliceBlockCount = 8;
constexpr size_t kBytesPerPause = 256 << 10;
constexpr uint32_t kLowestPriority = UINT32_MAX;

// Returns the first stored segment after `position`.
std::optional<SegmentId> find_next_segment(const BlockStore& store, const std::vector<GroupId>& group_ids,
                                           const SegmentId& position) {
  for (const GroupId group_id : group_ids) {
    if (group_id < position.group_id) continue;
    std::vector<SegmentId> segments = store.list_segments(group_id);
    std::erase_if(segments, [&](const SegmentId& segment) { return segment <= position; });
    if (!segments.empty()) return std::ranges::min(segments);
  }
  return std::nullopt;
}

SegmentId load_position(const BlockStore& store) {
  const auto record = store.get_records().find(std::string(kPositionKey));
  if (record == store.get_records().end() || record->second.size() != sizeof(SegmentId)) return {};
  return load_object<SegmentId>(to_bytes(record->second));
}

}  // namespace

Task<> scrub_drive(RecoveryAgent& agent, BlockStore& store, RecoveryThrottle& throttle, Duration period,
                   std::function<std::vector<GroupId>()> list_serving_groups,
                   std::function<void(const SegmentId&, RunSpan)> report_damage) {
  Environment& environment = agent.environment;
  SegmentId position = load_position(store);
  TimePoint save_time = environment.get_time();
  while (store.get_statistics().failure.is_ok()) {
    const std::vector<GroupId> group_ids = list_serving_groups();
    const std::optional<SegmentId> segment = find_next_segment(store, group_ids, position);
    if (!segment) {
      if (!group_ids.empty()) position = {};
      co_await sleep_for(environment, std::clamp<Duration>(period / 10, 100ms, kMaxPause));
      continue;
    }
    size_t unpaused_bytes = 0;
    for (BlockRange range{*segment, 0, kMaxSegmentBlockCount}; range.block_count > 0;) {
      co_await throttle.acquire(RecoveryThrottle::kRequestCostBytes, kLowestPriority);
      size_t size_bytes = 0;
      {
        RunBuffer content;
        if (const Status status = co_await store.read_prefix(range, kSliceBlockCount, content);
            !status.is_ok())
          break;
        remove_prefix(range, content.covered_block_count);
        if (std::ranges::any_of(content.runs,
                                [](const BlockRun& run) { return run.has_flag(kRunDamaged); })) {
          report_damage(*segment, to_span(content.runs));
        }
        size_bytes = content.data.size();
      }
      throttle.consume_budget(static_cast<int64_t>(size_bytes));
      agent.counters.scrubbed_bytes += size_bytes;
      unpaused_bytes += size_bytes;
      if (unpaused_bytes < kBytesPerPause && range.block_count > 0) continue;
      const double fraction =
          static_cast<double>(unpaused_bytes) /
          static_cast<double>(std::max(store.get_statistics().used_bytes, unpaused_bytes + 1));
      unpaused_bytes = 0;
      co_await sleep_for(environment,
                         std::min(std::chrono::duration_cast<Duration>(period * fraction), kMaxPause));
    }
    position = *segment;
    if (environment.get_time() - save_time < kPositionSaveInterval) continue;
    save_time = environment.get_time();
    // A full file system may refuse the record. The scrub continues, and a restart repeats more of it.
    std::ignore = co_await store.put_record(std::string(kPositionKey),
                                            std::string(to_text(get_object_bytes(position))));
  }
}

}  // namespace twinblock
