#include "target/recovery/preserved_versions.h"

#include <algorithm>
#include <map>

#include "base/simulation_hooks.h"
#include "protocol/group_record.h"
#include "store/run_scanner.h"
#include "target/recovery/run_cursor.h"

namespace twinblock {
namespace {

constexpr Duration kMinScanPause = 1s;
constexpr int kScanPauseFactor = 50;  // Of the duration of a scan.
constexpr Duration kMaxCountedScanTime = 2s;

// By destination namespace and source column. In this order, the used ranks never have a gap.
using TransferPlan = std::map<std::pair<VersionNamespace, size_t>, RunList>;

// Beyond kVersionRankCount versions of one kind, a block's lowest are omitted.
void plan_row(const VersionTable& table, const VersionTable::Row& row, int destination_index,
              TransferPlan& plan) {
  std::map<VersionNamespace, BlockRun> slots;
  for (size_t index = 0; index < row.runs.size(); ++index) {
    const VersionTable::Column& column = table.get_columns()[index];
    if (column.holder_index == destination_index && column.version_namespace.is_stored() &&
        row.runs[index].version != Version{})
      slots[column.version_namespace] = row.runs[index];
  }
  for (const VersionTable::Candidate& candidate : table.list_candidates(row)) {
    const VersionKind kind = candidate.is_dropped ? VersionKind::kDropped : VersionKind::kPreserved;
    const bool is_stored = std::ranges::any_of(slots, [&](const auto& slot) {
      return slot.first.kind == kind && is_intact(slot.second) &&
             slot.second.version == candidate.run.version;
    });
    for (uint8_t rank = 0; rank < kVersionRankCount && !is_stored; ++rank) {
      const auto [slot, is_unused] = slots.try_emplace({kind, rank});
      if (!is_unused && (is_intact(slot->second) || !is_newer(candidate.run, slot->second))) continue;
      slot->second = candidate.run;
      plan[{slot->first, candidate.column_index}].push_back(candidate.run);
      break;
    }
  }
}

// A mark for each block would double the size of the map.
RunList join_marks(const std::vector<VersionTable::Row>& rows) {
  RunList marks;
  for (const auto& [mark, runs] : rows) {
    if (!marks.empty() && marks.back().get_end_block() == mark.first_block &&
        marks.back().version == mark.version && marks.back().flags == mark.flags) {
      marks.back().block_count += mark.block_count;
    } else {
      marks.push_back(mark);
    }
  }
  return marks;
}

Task<Status> exchange_window(ReplicaContext& context, SegmentId segment, RunSpan runs) {
  const std::vector<VersionHolder> holders = make_version_holders(context, segment.get_volume_id());
  // A replica that stays in the group keeps its versions, so a full mirror does not delay its promotion.
  const bool may_leave = std::cmp_greater(context.group.replicas_size(), context.group.copy_count());
  for (int index = 0; index < context.group.replicas_size(); ++index) {
    const pb::Replica& mirror = context.group.replicas(index);
    if (!is_in_sync(mirror) || !mirror.has_version_layers()) continue;
    const std::vector<VersionHolder> pair{holders[context.replica_index], holders[index]};
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await preserve_versions(pair, 0, segment, runs));
    const Status status = co_await preserve_versions(pair, 1, segment, runs);
    if (status.get_code() != ErrorCode::kNoSpace || may_leave) TWINBLOCK_CO_RETURN_IF_ERROR(status);
  }
  co_return Status();
}

// A syncing replica may still receive a lost mark for content from before its join.
bool is_overwritten(const pb::Replica& replica, const BlockRun& run) {
  return (run.get_state_flags() & ~kRunZero) == 0 &&
         (is_in_sync(replica) || get_creation_epoch(run.version) >= Epoch{replica.join_epoch()});
}

// Handles a prefix of `range`, which is in a stored namespace, and removes it. Returns whether a version
// remains.
Task<Result<bool>> maintain_window(ReplicaContext& context, BlockRange& range) {
  BlockRange window = range;
  RunBuffer slots;
  TWINBLOCK_CO_RETURN_IF_ERROR(co_await context.store.read(window, ReadMode::kMetadata, slots));
  const auto is_used = [](const BlockRun& slot) {
    return (slot.flags & (kRunLost | kRunSuspect)) == 0 && slot.version != Version{};
  };
  const auto first_slot = std::ranges::find_if(slots.runs, is_used);
  if (first_slot == slots.runs.end()) {
    remove_prefix(range, slots.covered_block_count);
    co_return false;
  }
  window = {window.segment, first_slot->first_block,
            slots.runs.back().get_end_block() - first_slot->first_block};
  RunBuffer content;
  TWINBLOCK_CO_RETURN_IF_ERROR(
      co_await context.store.read(to_volume_namespace(window), ReadMode::kMetadata, content));
  window.block_count = content.covered_block_count;
  RunCursor slot_cursor(to_span(slots.runs));
  RunCursor content_cursor(to_span(content.runs));
  RunList freed_slots;
  RunList marks_of_damaged_slots;
  bool has_version = false;
  for (uint32_t block = window.first_block; block < window.get_end_block();) {
    BlockRun run = content_cursor.get_run(block, window.get_end_block());
    const BlockRun slot = slot_cursor.get_run(block, run.get_end_block());
    run.block_count = slot.block_count;
    block = slot.get_end_block();
    if (!is_used(slot)) continue;
    if (is_overwritten(context.get_own_replica(), run)) {
      freed_slots.emplace_back(make_lost_run(slot, slot.version)).flags = kRunLost;
      if (freed_slots.size() == kMaxRunCount) window.block_count = block - window.first_block;
    } else {
      has_version = true;
      if (slot.has_flag(kRunDamaged)) marks_of_damaged_slots.push_back(run);
    }
  }
  remove_prefix(range, window.get_end_block() - range.first_block);
  if (!freed_slots.empty() && !context.is_deleted(window.segment)) {
    TWINBLOCK_CO_RETURN_IF_ERROR(
        (co_await context.store.write(window.segment, to_span(freed_slots), {}, WriteClass::kFullMerge))
            .get_status());
  }
  // The next scan repeats it after a failure.
  std::ignore = co_await preserve_versions(make_version_holders(context, window.segment.get_volume_id()),
                                           context.replica_index, to_volume_namespace(window).segment,
                                           to_span(marks_of_damaged_slots));
  co_return has_version;
}

// Returns whether the replica has a stored namespace.
Task<bool> scan_stored_namespaces(ReplicaContext& context) {
  std::map<VolumeId, bool> has_version_by_volume;
  for (const SegmentId& segment : list_version_segments(context.store, context.get_group_id())) {
    if (context.is_deleted(segment)) continue;
    for (BlockRange range{segment, 0, kMaxSegmentBlockCount}; range.block_count > 0;) {
      const Result<bool> has_version = co_await maintain_window(context, range);
      if (!has_version.is_ok()) co_return true;
      has_version_by_volume[segment.get_volume_id()] |= *has_version;
      co_await yield_at_low_priority(context.agent.environment, RecoveryThrottle::kMaxDeferral);
    }
  }
  // Without a syncing replica, nothing else has written to these namespaces during the scan.
  const bool may_delete = std::ranges::all_of(context.group.replicas(), is_in_sync);
  for (const auto& [volume_id, has_version] : has_version_by_volume) {
    if (may_delete && !has_version)
      std::ignore = co_await delete_version_namespaces(context.store, context.get_group_id(), volume_id);
  }
  co_return !has_version_by_volume.empty();
}

}  // namespace

Task<Status> preserve_versions(std::vector<VersionHolder> holders, int destination_index, SegmentId segment,
                               RunSpan runs, std::function<Task<Status>(RunList&)> store_marks) {
  RunList marks;
  std::ranges::copy_if(runs, std::back_inserter(marks), is_lost);
  while (!marks.empty()) {
    VersionTable table(holders);
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await table.load_rows(segment, marks));
    TransferPlan plan;
    for (const VersionTable::Row& row : table.get_rows()) plan_row(table, row, destination_index, plan);
    for (const auto& [route, planned_runs] : plan) {
      mark_coverage("lost_block_version_preserved");
      const auto write_runs = [&, version_namespace = route.first](BlockRange range, RunBuffer content) {
        return holders[destination_index].write_namespace(to_version_namespace(range, version_namespace),
                                                          std::move(content));
      };
      TWINBLOCK_CO_RETURN_IF_ERROR(
          co_await table.transfer_runs(route.second, to_span(planned_runs), write_runs));
    }
    if (!store_marks) continue;
    RunList batch = join_marks(table.get_rows());
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await store_marks(batch));
  }
  co_return Status();
}

Task<Status> exchange_preserved_versions(ReplicaContext& context) {
  if (!context.preserves_versions()) co_return Status();
  for (const auto& [segment, change_count] : context.store.list_loss_hints()) {
    if (segment.group_id != context.get_group_id() || is_version_namespace(segment.namespace_id)) continue;
    RunScanner scanner(context.store, {segment, 0, kMaxSegmentBlockCount}, ReadMode::kMetadata);
    while (co_await scanner.read_next() && !context.is_deleted(segment)) {
      TWINBLOCK_CO_RETURN_IF_ERROR(co_await exchange_window(context, segment, scanner.get_runs()));
      co_await context.pace_copy(get_scan_price(scanner.get_runs().size()));
    }
    TWINBLOCK_CO_RETURN_IF_ERROR(scanner.get_status());
  }
  co_return Status();
}

Task<> maintain_preserved_versions(ReplicaContext& context) {
  if (!context.preserves_versions() || context.group.phase() != pb::GROUP_PHASE_SERVING) co_return;
  Environment& environment = context.agent.environment;
  for (Duration scan_time{};;) {
    co_await sleep_for(environment, kMinScanPause + kScanPauseFactor * scan_time);
    const TimePoint start_time = environment.get_time();
    if (!co_await scan_stored_namespaces(context) && is_in_sync(context.get_own_replica())) co_return;
    scan_time = std::min<Duration>(environment.get_time() - start_time, kMaxCountedScanTime);
  }
}

}  // namespace twinblock
