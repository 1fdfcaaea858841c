#include "target/recovery/block_states.h"

#include <algorithm>

#include "base/simulation_hooks.h"
#include "client/io/io_context.h"
#include "protocol/group_record.h"
#include "target/recovery/omission_record.h"
#include "target/recovery/run_cursor.h"

namespace twinblock {

Task<Result<BlockStates>> read_block_states(ReplicaContext& context, BlockRange block) {
  BlockStates states(context.group.replicas_size());
  for (int index = 0; index < context.group.replicas_size(); ++index) {
    if (index == context.replica_index) continue;
    const auto content = co_await context.read_source(index, block, ReadMode::kMetadata);
    if (!content.is_ok()) co_return content.get_status();
    states[index] = get_block_state(*content, block.first_block);
  }
  RunBuffer content;
  TWINBLOCK_CO_RETURN_IF_ERROR(co_await context.store.read(block, ReadMode::kMetadata, content));
  states[context.replica_index] = get_block_state(content, block.first_block);
  co_return states;
}

bool proves_unacknowledged(const pb::Replica& replica, const BlockRun& state, const BlockRun& damaged) {
  if (!damaged.has_flag(kRunUnsettled) || (state.flags & (kRunSuspect | kRunLost)) != 0 ||
      state.version >= damaged.version || has_unknown_tail(replica)) {
    return false;
  }
  if (is_in_sync(replica)) return true;
  if (!damaged.has_flag(kRunTorn)) return false;
  // A later epoch would have added a commit, so only the epoch that applied a torn write can have
  // acknowledged it.
  return get_creation_epoch(damaged.version) >= Epoch{replica.join_epoch()} ||
         std::max<uint32_t>(damaged.applied_epoch, state.applied_epoch) <= replica.complete_through_epoch();
}

bool proves_unacknowledged(const pb::GroupRecord& group, const BlockStates& states, int index,
                           const BlockRun& damaged) {
  if (group.replicas(index).is_unproven() && is_rule_enabled(ProtocolRule::kR7UnknownTail)) {
    for (int other = 0; other < group.replicas_size(); ++other) {
      const pb::Replica& holder = group.replicas(other);
      if ((!holder.is_unproven() || holder.has_watermark()) && states[other].has_flag(kRunDamaged) &&
          states[other].version >= damaged.version)
        return false;
    }
  }
  return proves_unacknowledged(group.replicas(index), states[index], damaged);
}

std::optional<int> find_proving_replica(const ReplicaContext& context, const BlockStates& states,
                                        const BlockRun& damaged) {
  for (int index = 0; index < context.group.replicas_size(); ++index) {
    if (proves_unacknowledged(context.group, states, index, damaged)) return index;
  }
  return std::nullopt;
}

bool may_be_stale(const pb::Replica& replica, const BlockRun& state) {
  return !is_in_sync(replica) && state.applied_epoch < replica.join_epoch() &&
         state.applied_epoch > replica.complete_through_epoch();
}

Task<Result<bool>> fetch_intact_copy(ReplicaContext& context, SegmentId segment, const BlockStates& states,
                                     BlockRun damaged) {
  for (int index = 0; index < context.group.replicas_size(); ++index) {
    if (!is_intact_copy(states[index], damaged)) continue;
    RunList damaged_runs;
    TWINBLOCK_CO_RETURN_IF_ERROR(
        co_await context.copy_data(index, segment, {&states[index], 1}, damaged_runs));
    if (damaged_runs.empty()) co_return true;
  }
  const auto versions = co_await context.store.read_versions(get_run_range(segment, damaged));
  if (!versions.is_ok()) co_return versions.get_status();
  const auto copy = std::ranges::find_if(
      *versions, [&](const RunBuffer& version) { return is_intact_copy(version.runs.front(), damaged); });
  if (copy == versions->end()) co_return false;
  mark_coverage("retained_block_restored");
  damaged.flags = kRunUnsettled;
  TWINBLOCK_CO_RETURN_IF_ERROR(co_await context.store_runs(segment, {&damaged, 1}, copy->data));
  co_return true;
}

Task<Status> store_damaged_run(ReplicaContext& context, SegmentId segment, BlockRun run) {
  if (context.is_deleted(segment)) co_return Status();
  if (run.has_flag(kRunTorn)) {
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await context.store_torn_run(segment, run));
  } else {
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await context.store_runs(segment, {&run, 1}));
  }
  context.report_unreadable_block(segment, run);
  co_return Status();
}

Task<Status> store_without_data(ReplicaContext& context, SegmentId segment, BlockRun run) {
  run.flags |= kRunDamaged;
  if (!run.has_flag(kRunUnsettled)) {
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await set_omission_record(context.store, context.get_group_id(), true));
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await context.store_runs(segment, {&run, 1}));
    // A scan may have missed the block and erased the record.
    ++context.omitted_block_count;
    co_return co_await set_omission_record(context.store, context.get_group_id(), true);
  }
  run.applied_epoch = context.group.epoch();
  co_return co_await context.store_torn_run(segment, run);
}

}  // namespace twinblock
