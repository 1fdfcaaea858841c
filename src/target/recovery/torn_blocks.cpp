#include "target/recovery/torn_blocks.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/simulation_hooks.h"
#include "client/io/io_context.h"
#include "protocol/group_record.h"
#include "target/recovery/block_states.h"
#include "target/recovery/run_cursor.h"
#include "target/recovery/version_namespaces.h"

namespace twinblock {
namespace {

// A lower write may have been acknowledged as superseded by the torn one. Only the proving replica stored it.
Task<Status> adopt_proven_state(ReplicaContext& context, int source_index, SegmentId segment,
                                BlockRun state) {
  const pb::Replica& source = context.group.replicas(source_index);
  if (may_be_stale(source, state)) co_return Status();
  if (!can_replace_suspect_blocks(source)) {
    // Any version replaces suspect content, but a syncing source may not have copied the current one yet.
    RunBuffer previous_content;
    TWINBLOCK_CO_RETURN_IF_ERROR(
        co_await context.store.read_previous_content(get_run_range(segment, state), previous_content));
    if (get_block_state(previous_content, state.first_block).has_flag(kRunSuspect)) co_return Status();
  }
  if (state.has_flag(kRunDamaged)) co_return co_await store_damaged_run(context, segment, state);
  if (!state.has_data()) co_return co_await context.store_runs(segment, {&state, 1});
  RunList damaged_runs;
  const Status status = co_await context.copy_data(source_index, segment, {&state, 1}, damaged_runs);
  if (status.get_code() == ErrorCode::kNoSpace)
    co_return co_await store_without_data(context, segment, state);
  if (!status.is_ok() || damaged_runs.empty()) co_return status;
  co_return co_await store_damaged_run(context, segment, damaged_runs.front());
}

bool is_pending_overwrite(const BlockRun& torn, const BlockRun& state) {
  return state.version > torn.version &&
         (state.flags & (kRunUnsettled | kRunDamaged | kRunSuspect)) == kRunUnsettled;
}

// Returns whether the data is intact: its fault was transient, or it is torn only with its page.
Task<Result<bool>> restore_torn_data(ReplicaContext& context, TornBlock torn) {
  const Buffer data = co_await context.store.read_torn_data(torn);
  if (data.empty()) co_return false;
  torn.run.flags = kRunUnsettled;
  TWINBLOCK_CO_RETURN_IF_ERROR(co_await context.store_runs(torn.segment, {&torn.run, 1}, data));
  co_return true;
}

// Returns whether the block has left the list.
Task<Result<bool>> resolve_torn_block(ReplicaContext& context, TornBlock torn) {
  // R12: no lost mark has followed this write, so its source still has the version.
  if (is_version_namespace(torn.segment.namespace_id)) {
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await context.store.roll_back_torn_block(torn, torn.run.version));
    co_return true;
  }
  const auto states = co_await read_block_states(context, torn.get_range());
  if (!states.is_ok()) co_return states.get_status();
  const BlockRun& local = (*states)[context.replica_index];
  if (!local.has_flag(kRunTorn) || local.version != torn.run.version) co_return false;
  const Result<bool> is_repaired = co_await fetch_intact_copy(context, torn.segment, *states, torn.run);
  context.unreadable_blocks.set_awaits_space(torn.get_range(), is_repaired.get_code() == ErrorCode::kNoSpace);
  if (!is_repaired.is_ok() || *is_repaired) co_return is_repaired;

  const auto settled = std::ranges::find_if(*states, [&](const BlockRun& state) {
    return state.version == torn.run.version && state.flags == kRunDamaged;
  });
  if (settled != states->end()) {
    // It was acknowledged, and that replica cannot return to the previous content.
    const Result<bool> is_restored = co_await restore_torn_data(context, torn);
    if (!is_restored.is_ok() || *is_restored) co_return is_restored;
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await store_damaged_run(context, torn.segment, *settled));
    co_return true;
  }
  Version mirrored_version;
  if (const std::optional<int> index = find_proving_replica(context, *states, torn.run)) {
    mark_coverage("torn_block_unacknowledged");
    for (int other = *index; other < context.group.replicas_size(); ++other) {
      if (!proves_unacknowledged(context.group, *states, other, torn.run)) continue;
      if (context.group.replicas(other).is_unproven()) {
        context.rolled_back_source_mask |= 1U << context.replica_index;
        context.disproved_volume_ids.insert(torn.segment.get_volume_id());
      }
      TWINBLOCK_CO_RETURN_IF_ERROR(
          co_await adopt_proven_state(context, other, torn.segment, (*states)[other]));
    }
    mirrored_version =
        is_in_sync(context.group.replicas(*index)) ? (*states)[*index].version : torn.run.version;
  } else if (const Result<bool> is_restored = co_await restore_torn_data(context, torn);
             !is_restored.is_ok() || *is_restored) {
    co_return is_restored;
  } else if (context.group.accepts_torn_blocks() || !is_rule_enabled(ProtocolRule::kR7)) {
    mark_coverage("torn_block_accepted");
    spdlog::warn("{} is torn and returns to its previous content, as an operator has accepted",
                 describe_block(torn.get_range()));
  } else if (std::ranges::any_of(*states, std::bind_front(is_pending_overwrite, torn.run))) {
    // R3 replaces the block, unless this drive is full.
    context.unreadable_blocks.set_awaits_space(torn.get_range(), true);
    co_return false;
  } else {
    mark_coverage("torn_block_undecided");
    context.report_unreadable_block(torn.segment, torn.run);
    co_return false;
  }
  TWINBLOCK_CO_RETURN_IF_ERROR(co_await context.store.roll_back_torn_block(torn, mirrored_version));
  co_return true;
}

// A pass can take many seconds, and each epoch restarts it, so blocks that await space go last.
std::vector<TornBlock> list_torn_blocks_by_priority(const ReplicaContext& context) {
  std::vector<TornBlock> blocks;
  for (const bool awaits_space : {false, true}) {
    for (const TornBlock& torn : context.store.list_torn_blocks(context.get_group_id())) {
      if (context.unreadable_blocks.is_awaiting_space(torn.get_range()) == awaits_space)
        blocks.push_back(torn);
    }
  }
  return blocks;
}

}  // namespace

Task<Status> resolve_torn_blocks(ReplicaContext& context) {
  // A decision can uncover or add a lower torn version of its block.
  for (bool has_progress = true; std::exchange(has_progress, false);) {
    for (const TornBlock& torn : list_torn_blocks_by_priority(context)) {
      if (context.is_deleted(torn.segment)) continue;
      const Result<bool> is_resolved = co_await resolve_torn_block(context, torn);
      // A full drive must not keep its group unavailable.
      if (is_resolved.get_code() == ErrorCode::kNoSpace) continue;
      if (!is_resolved.is_ok()) co_return is_resolved.get_status();
      if (!*is_resolved) continue;
      has_progress = true;
      TWINBLOCK_CO_RETURN_IF_ERROR(
          co_await context.unreadable_blocks.refresh_block(context.store, torn.get_range()));
    }
  }
  co_return Status();
}

}  // namespace twinblock
