#include "target/recovery/version_namespaces.h"

#include <algorithm>
#include <ranges>

#include "client/io/io_context.h"
#include "store/retaining_mark.h"
#include "store/run_scanner.h"
#include "target/recovery/run_cursor.h"

namespace twinblock {
namespace {

void append_run(RunBuffer& result, BlockRun run, ByteSpan data) {
  run.version = std::max(run.version, kUnwrittenVersion);
  result.runs.push_back(run);
  result.data.append(data);
}

Task<Status> read_current_content(BlockStore& store, BlockRange range, ReadMode mode, RunBuffer& result) {
  TWINBLOCK_CO_RETURN_IF_ERROR(co_await store.read(range, mode, result));
  range.block_count = result.covered_block_count;
  if (store.list_hidden_runs(range).empty() &&
      std::ranges::none_of(result.runs, [](const BlockRun& run) { return run.has_flag(kRunTorn); }))
    co_return Status();
  result = {};
  co_return co_await store.read_hidden_content(range, result);
}

Task<Status> read_replaced_versions(BlockStore& store, BlockRange range, uint8_t rank, RunBuffer& result) {
  RunBuffer unsettled;
  TWINBLOCK_CO_RETURN_IF_ERROR(co_await read_current_content(store, range, ReadMode::kMetadata, unsettled));
  result.covered_block_count = unsettled.covered_block_count;
  uint32_t visited_run_count = 0;
  for (const BlockRun& run : unsettled.runs) {
    if (is_lost(run) ? !is_retaining_mark(run) : !run.has_flag(kRunUnsettled)) continue;
    for (uint32_t block = run.first_block; block < run.get_end_block();) {
      if (result.data.size() == size_t{kMaxDataBlockCount} * kBlockSize ||
          ++visited_run_count > kMaxRunCount) {
        result.covered_block_count = block - range.first_block;
        co_return Status();
      }
      auto versions = co_await store.read_versions({range.segment, block, run.get_end_block() - block});
      if (!versions.is_ok()) co_return versions.get_status();
      block += versions->empty() ? 1 : versions->front().covered_block_count;
      // Under a mark, only data is retained on purpose.
      if (is_lost(run))
        std::erase_if(*versions, [](const RunBuffer& version) { return version.data.empty(); });
      if (rank >= versions->size()) continue;
      // The last rank has the settled version, however many have followed it.
      const RunBuffer& version = rank + 1 == kVersionRankCount ? versions->back() : (*versions)[rank];
      append_run(result, version.runs.front(), version.data);
    }
  }
  co_return Status();
}

Task<Status> read_lost_page_content(BlockStore& store, BlockRange range, RunBuffer& result) {
  result.covered_block_count = range.block_count;
  for (const KeptPage& page : store.list_lost_pages(range.segment.group_id)) {
    if (!is_overlapping(page.range, range)) continue;
    const uint32_t first_block = std::max(page.range.first_block, range.first_block);
    const uint32_t end_block = std::min(page.range.get_end_block(), range.get_end_block());
    RunList blocks{{.first_block = first_block, .block_count = end_block - first_block}};
    RunBuffer content;
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await store.read_lost_page(page, std::move(blocks), content));
    if (content.runs.empty()) continue;
    for (const BlockRun& run : content.runs) append_run(result, run, {});
    result.data = std::move(content.data);
    result.covered_block_count = result.runs.back().get_end_block() - range.first_block;
    break;
  }
  co_return Status();
}

Task<Status> read_torn_versions(BlockStore& store, BlockRange range, uint8_t rank, RunBuffer& result) {
  result.covered_block_count = range.block_count;
  std::map<uint32_t, uint32_t> intact_counts;  // By block.
  for (TornBlock& torn : store.list_retained_torn_blocks(range)) {
    if (result.runs.size() == kMaxDataBlockCount) {
      result.covered_block_count = result.runs.back().get_end_block() - range.first_block;
      break;
    }
    const Buffer data = co_await store.read_torn_data(torn);
    // Only the last commit can be torn, so no settle has followed it.
    torn.run.flags = kRunUnsettled;
    if (!data.empty() && intact_counts[torn.run.first_block]++ == rank) append_run(result, torn.run, data);
  }
  co_return Status();
}

}  // namespace

VersionNamespace get_version_namespace(NamespaceId namespace_id) {
  const uint64_t number = to_integer(namespace_id) >> kVolumeIdBitCount;
  return {static_cast<VersionKind>(number / kVersionRankCount),
          static_cast<uint8_t>(number % kVersionRankCount)};
}

BlockRange to_version_namespace(BlockRange range, VersionNamespace version_namespace) {
  TWINBLOCK_CHECK(version_namespace.rank < kVersionRankCount);
  const uint64_t number =
      uint64_t{to_integer(version_namespace.kind)} * kVersionRankCount + version_namespace.rank;
  range.segment.namespace_id =
      NamespaceId{number << kVolumeIdBitCount | to_integer(range.segment.get_volume_id())};
  return range;
}

BlockRange to_volume_namespace(BlockRange range) {
  range.segment.namespace_id = get_volume_namespace_id(range.segment.get_volume_id());
  return range;
}

Task<Result<RunBuffer>> read_version_namespace(BlockStore& store, BlockRange range, ReadMode mode) {
  const VersionNamespace version_namespace = get_version_namespace(range.segment.namespace_id);
  RunBuffer result;
  Task<Status> read =
      version_namespace.kind == VersionKind::kCurrent
          ? read_current_content(store, to_volume_namespace(range), mode, result)
      : version_namespace.kind == VersionKind::kReplaced
          ? read_replaced_versions(store, to_volume_namespace(range), version_namespace.rank, result)
      : version_namespace.kind == VersionKind::kTorn
          ? read_torn_versions(store, to_volume_namespace(range), version_namespace.rank, result)
      : version_namespace.kind == VersionKind::kLostPage
          ? read_lost_page_content(store, to_volume_namespace(range), result)
          : store.read(range, mode, result);
  TWINBLOCK_CO_RETURN_IF_ERROR(co_await read);
  if (mode != ReadMode::kData) result.data = {};
  co_return result;
}

Task<Status> write_version_namespace(BlockStore& store, DriveScheduler& scheduler,
                                     std::function<Status()> check_access, BlockRange range,
                                     RunBuffer content) {
  TWINBLOCK_CHECK(get_version_namespace(range.segment.namespace_id).is_stored());
  const Semaphore::Permit permit = co_await scheduler.get_version_namespace_lock().acquire();
  RunCursor cursor(to_span(content.runs));
  RunScanner scanner(store, range, ReadMode::kMetadata);
  while (co_await scanner.read_next()) {
    for (const BlockRun& slot : scanner.get_runs()) {
      for (uint32_t block = slot.first_block; is_intact(slot) && block < slot.get_end_block();) {
        const BlockRun run = cursor.get_run(block, slot.get_end_block());
        if (run.version != Version{} && run.version != slot.version)
          co_return Status(ErrorCode::kRetry, "another version has taken the slot of a preserved version");
        block = run.get_end_block();
      }
    }
  }
  TWINBLOCK_CO_RETURN_IF_ERROR(scanner.get_status());
  for (BlockRun& run : content.runs) run.flags &= ~kRunUnsettled;
  TWINBLOCK_CO_RETURN_IF_ERROR(check_access());
  // The lost marks that follow free as much space as this replica's own versions take.
  co_return (co_await store.write(range.segment, to_span(content.runs), content.data, WriteClass::kRepair))
      .get_status();
}

std::vector<SegmentId> list_version_segments(const BlockStore& store, GroupId group_id) {
  std::vector<SegmentId> segments;
  for (const NamespaceUsage& usage : store.list_namespaces(group_id)) {
    if (is_version_namespace(usage.namespace_id))
      std::ranges::copy(store.list_segments(group_id, usage.namespace_id), std::back_inserter(segments));
  }
  return segments;
}

Task<Status> delete_version_namespaces(BlockStore& store, GroupId group_id, VolumeId volume_id) {
  std::set<NamespaceId> namespace_ids;
  for (const SegmentId& segment : list_version_segments(store, group_id)) {
    if (segment.get_volume_id() == volume_id) namespace_ids.insert(segment.namespace_id);
  }
  for (const NamespaceId namespace_id : std::views::reverse(namespace_ids))
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await store.delete_segments(group_id, namespace_id));
  co_return Status();
}

}  // namespace twinblock
