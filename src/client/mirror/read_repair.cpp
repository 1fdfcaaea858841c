#include "client/mirror/read_repair.h"

#include "base/simulation_hooks.h"
#include "client/mirror/replica_fan_out.h"
#include "client/mirror/rule_violations.h"

namespace twinblock {
namespace {

constexpr Duration kRejoinPollInterval = 50ms;

// The in_sync replicas, without those whose reads are far slower than another's.
ReplicaMask select_read_candidates(const EpochContext& context) {
  ReplicaMask candidates = context.members.in_sync;
  for (ReplicaMask rest = candidates; rest != 0 && context.is_current(); rest &= rest - 1) {
    const int index = std::countr_zero(rest);
    const ReadLatency& reads = context.group.get_replica(index).reads;
    if (reads.has_slow_read() && reads.is_avoided(context.io.get_environment().get_time()))
      candidates &= ~to_mask(index);
  }
  return candidates != 0 ? candidates : context.members.in_sync;
}

// Small reads of one stripe unit go to the same replica, so that the caches hold different blocks. A large
// read prefers the shortest queue: a scan is striped evenly, so the slowest target would limit all the
// others.
int choose_primary(const EpochContext& context, const BlockRange& range) {
  ReplicaMask candidates = select_read_candidates(context);
  // With the volume, so that the first blocks of all volumes are not read from one replica of a group.
  uint32_t rank = (range.first_block / kStripeUnitBlockCount + range.segment.index +
                   to_integer(range.segment.get_volume_id()) - 1) %
                  std::popcount(candidates);
  if (should_inject_fault("client_read_other_replica")) rank = (rank + 1) % std::popcount(candidates);
  for (; rank > 0; --rank) candidates &= candidates - 1;
  int primary = std::countr_zero(candidates);
  // Replica indexes are valid only in the current epoch.
  if (range.block_count < kMinLargeReadBlockCount || !context.is_current()) return primary;
  const auto get_depth = [&](int index) {
    return context.group.get_replica(index).connection->get_pipeline_depth();
  };
  for (ReplicaMask rest = context.members.in_sync; rest != 0; rest &= rest - 1) {
    const int index = std::countr_zero(rest);
    if (get_depth(index) < get_depth(primary)) primary = index;
  }
  return primary;
}

ReplicaMask combine_masks(const ResolvedParts& parts, ReplicaMask ResolvedPart::* member) {
  ReplicaMask mask = 0;
  for (const ResolvedPart& part : parts) mask |= part.*member;
  return mask;
}

bool needs_repair(const ResolvedParts& parts) {
  return std::ranges::any_of(
      parts, [](const ResolvedPart& part) { return (part.fetch_mask | part.lagging_mask) != 0; });
}

// Reads data from more replicas until no part lacks it. Each replica is read at most twice.
Task<Status> fetch_missing_data(const EpochContext& context, BlockRange range, bool needs_data,
                                ReplicaViews& views, ResolvedParts& parts) {
  for (ReplicaMask reread_mask = 0;;) {
    ReplicaMask fetch_mask = combine_masks(parts, &ResolvedPart::fetch_mask);
    if (fetch_mask == 0) {
      fetch_mask = combine_masks(parts, &ResolvedPart::outdated_mask) & ~reread_mask;
      reread_mask |= fetch_mask;
    }
    if (fetch_mask == 0) co_return Status();
    mark_coverage("client_repair_fetch");
    ReplicaFanOut fan_out(context, range, &views);
    fan_out.send(fetch_mask, Opcode::kRead, ReadMode::kData);
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await fan_out);
    parts = resolve_parts(views, context.members, range, needs_data);
  }
}

// The content of one repair write and of its settle message.
struct RepairBatch {
  RunList written_runs;
  RunList settled_runs;
  Buffer data;
  ReplicaMask mask = 0;

  bool is_full() const {
    return settled_runs.size() == kMaxRunCount || data.size() == kMaxDataBlockCount * kBlockSize;
  }
  void add_part(const ResolvedPart& part) {
    BlockRun run = part.run;
    run.applied_epoch = 0;
    if (run.version != Version{}) run.flags |= kRunUnsettled;
    settled_runs.push_back(run);
    if (part.lagging_mask == 0) return;
    written_runs.push_back(run);
    data.append(part.data);
    mask |= part.lagging_mask;
  }
};

Task<Status> write_batch(const EpochContext& context, BlockRange range, const RepairBatch& batch) {
  if (batch.mask != 0) {
    mark_coverage("client_repair_write");
    ReplicaFanOut fan_out(context, range);
    fan_out.set_payload(to_span(batch.written_runs), batch.data);
    fan_out.send(batch.mask & (is_rule_enabled(ProtocolRule::kRepairToSyncing) ? context.members.all
                                                                               : context.members.in_sync),
                 Opcode::kRepairWrite);
    const Status status = co_await fan_out;
    if (status.get_code() == ErrorCode::kStaleEpoch && !is_rule_enabled(ProtocolRule::kC3)) {
      co_return co_await rule_violations::resend_stale_repair(context, range, to_span(batch.written_runs),
                                                              batch.data, to_span(batch.settled_runs));
    }
    TWINBLOCK_CO_RETURN_IF_ERROR(status);
  }
  settle_runs(context, range, to_span(batch.settled_runs));
  co_return Status();
}

// Writes the resolved parts to the replicas that lack them, and settles them. With `settles_all`, it also
// settles the parts on which the replicas agree.
Task<Status> write_parts(const EpochContext& context, BlockRange range, const ResolvedParts& parts,
                         bool settles_all) {
  RepairBatch batch;
  for (const ResolvedPart& part : parts) {
    if (part.fetch_mask != 0 || !part.is_readable()) continue;
    if (part.lagging_mask != 0 || (settles_all && part.is_unsettled)) batch.add_part(part);
    if (!batch.is_full()) continue;
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await write_batch(context, range, batch));
    batch = {};
  }
  co_return co_await write_batch(context, range, batch);
}

// Does not wait for the next epoch, because an overwrite can make the rejoin unnecessary.
Task<Status> delay_read_retry(const EpochContext& context) {
  mark_coverage("client_awaits_rejoin");
  Environment& environment = context.io.get_environment();
  const TimePoint time = context.io.get_clock().observe_time();
  if (!context.io.has_expired(time))
    co_await sleep_for(environment, std::min(time + kRejoinPollInterval, context.io.get_deadline()) - time);
  if (!context.io.has_expired()) co_return ErrorCode::kStaleEpoch;
  co_return context.group.make_timeout_error(
      "a replica must rejoin to drop a damaged write, which needs a manager");
}

Task<Status> finish_read(const EpochContext& context, BlockRange range, const ResolvedParts& parts,
                         RunBuffer& result) {
  if (std::ranges::any_of(parts, &ResolvedPart::awaits_rejoin)) co_return co_await delay_read_retry(context);
  result = {.covered_block_count = range.block_count};
  for (const ResolvedPart& part : parts) {
    result.runs.push_back(part.run);
    result.data.append(part.data);
  }
  co_return Status();
}

Task<Status> repair_for_read(const EpochContext& context, BlockRange range, ReplicaViews& views,
                             ResolvedParts& parts, RunBuffer& result) {
  TWINBLOCK_CO_RETURN_IF_ERROR(co_await fetch_missing_data(context, range, true, views, parts));
  TWINBLOCK_CO_RETURN_IF_ERROR(co_await write_parts(context, range, parts, false));
  co_return co_await finish_read(context, range, parts, result);
}

// C6: completes a read whose repair a full drive has refused. It settles nothing.
Task<Status> read_without_space(const EpochContext& context, BlockRange range, RunBuffer& result) {
  mark_coverage("client_read_without_space");
  ReplicaViews views;
  {
    ReplicaFanOut fan_out(context, range, &views);
    fan_out.send(context.members.all, Opcode::kRead, ReadMode::kData);
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await fan_out);
  }
  ResolvedParts parts = resolve_parts(views, context.members, range, true);
  TWINBLOCK_CO_RETURN_IF_ERROR(co_await fetch_missing_data(context, range, true, views, parts));
  if (!context.is_current()) co_return ErrorCode::kStaleEpoch;
  // F1: a fenced write must not take effect after a read has missed it.
  parts = resolve_parts_without_space(views, context.members, range,
                                      !context.group.is_volume_unrepaired(range.segment.get_volume_id()));
  // A syncing replica may omit only the data that all in_sync ones have.
  for (const ReplicaMask mask :
       {context.members.in_sync, static_cast<ReplicaMask>(~context.members.in_sync)}) {
    RepairBatch batch;
    for (const ResolvedPart& part : parts) {
      if ((part.lagging_mask & mask) != 0) batch.add_part(part);
    }
    if (batch.mask == 0) continue;
    ReplicaFanOut fan_out(context, range);
    fan_out.get_header().flags |= kRepairMayOmitData.mask;
    fan_out.set_payload(to_span(batch.written_runs), batch.data);
    fan_out.send(batch.mask & mask, Opcode::kRepairWrite);
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await fan_out);
  }
  co_return co_await finish_read(context, range, parts, result);
}

Task<Status> read_through_agent(const EpochContext& context, BlockRange range, RunBuffer& result) {
  mark_coverage("client_repairing_read");
  const int primary = choose_primary(context, range);
  ReplicaViews views;
  ReplicaFanOut fan_out(context, range, &views);
  fan_out.send(to_mask(primary), Opcode::kRepairingRead);
  TWINBLOCK_CO_RETURN_IF_ERROR(co_await fan_out);
  result = std::move(views[primary].content);
  co_return Status();
}

bool is_agent(const EpochContext& context) {
  return context.io.get_requester().attachment_id == AttachmentId{};
}

struct UnreadableParts {
  uint32_t block_count = 0;
  bool awaits_rejoin = false;
};

// Repairs a prefix of `range`, and shortens `range` to it.
Task<Status> repair_prefix(const EpochContext& context, BlockRange& range, ReadMode mode,
                           UnreadableParts& unreadable) {
  ReplicaViews views;
  {
    ReplicaFanOut fan_out(context, range, &views);
    fan_out.send(context.members.all, Opcode::kRead, mode);
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await fan_out);
  }
  range = clip_to_coverage(range, views, context.members);
  ResolvedParts parts = resolve_parts(views, context.members, range, false);
  if (range.block_count <= kMaxDataBlockCount) {
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await fetch_missing_data(context, range, false, views, parts));
  }
  TWINBLOCK_CO_RETURN_IF_ERROR(co_await write_parts(context, range, parts, true));

  // The data of a long range is fetched in windows, each starting at a part that needs it.
  BlockRange window{range.segment, range.first_block, 0};
  for (const ResolvedPart& part : parts) {
    if (part.fetch_mask == 0) {
      if (!part.is_readable()) unreadable.block_count += part.run.block_count;
      unreadable.awaits_rejoin |= part.awaits_rejoin;
      continue;
    }
    while (window.get_end_block() < part.run.get_end_block()) {
      window.first_block = std::max(window.get_end_block(), part.run.first_block);
      window.block_count = std::min(kMaxDataBlockCount, range.get_end_block() - window.first_block);
      TWINBLOCK_CO_RETURN_IF_ERROR(co_await repair_prefix(context, window, mode, unreadable));
    }
  }
  co_return Status();
}

Status make_unreadable_error(const BlockRange& range, const BlockRun& run) {
  return make_error(ErrorCode::kDataLoss, "block {} of segment {} in group {} {}", run.first_block,
                    range.segment.index, to_integer(range.segment.group_id),
                    run.has_flag(kRunLost) ? "was lost with its replicas" : "has no intact copy");
}

}  // namespace

Task<Status> resolve_views(const EpochContext& context, BlockRange range, ReadKind kind, ReplicaViews& views,
                           RunBuffer& result) {
  ResolvedParts parts = resolve_parts(views, context.members, range, true);
  if (!needs_repair(parts)) {
    const auto primary = std::ranges::find(views, ReadMode::kData, &ReplicaView::mode);
    result = std::move(primary->content);
    co_return Status();
  }
  // An update may be acknowledged on its read, and an agent gives a syncing replica no settled version.
  if (kind != ReadKind::kProbed) co_return co_await repair_for_read(context, range, views, parts, result);
  if (context.io.get_requester().can_write) {
    const Status status = co_await repair_for_read(context, range, views, parts, result);
    if (status.get_code() != ErrorCode::kReservationConflict) co_return status;
  }
  co_return co_await read_through_agent(context, range, result);
}

Task<Status> read_blocks(const EpochContext& context, BlockRange range, ReadKind kind, RunBuffer& result) {
  if (is_agent(context) ? context.members.in_sync == 0 : !context.members.is_serving) {
    co_return co_await wait_for_next_epoch(context, range);
  }
  const ReplicaMask primary = to_mask(choose_primary(context, range));
  ReplicaViews views;
  {
    ReplicaFanOut fan_out(context, range, &views);
    if (kind == ReadKind::kGrant) fan_out.get_header().flags |= kRequestCountsAsGrant;
    fan_out.send(primary, Opcode::kRead, ReadMode::kData);
    if (kind != ReadKind::kProbed || is_rule_enabled(ProtocolRule::kReadProbe)) {
      fan_out.send(context.members.all & ~primary, Opcode::kRead,
                   kind != ReadKind::kProbed || context.members.needs_exact_reads ? ReadMode::kMetadata
                                                                                  : ReadMode::kUnsettled);
    }
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await fan_out);
  }
  if (kind == ReadKind::kProbed && context.members.needs_exact_reads) [[unlikely]] {
    // They still count as probes: a syncing replica that lacks a settled version needs no repair.
    for (ReplicaView& view : views)
      view.mode = view.mode == ReadMode::kData ? view.mode : ReadMode::kUnsettled;
  }
  Status status = co_await resolve_views(context, range, kind, views, result);
  if (status.get_code() != ErrorCode::kNoSpace || kind != ReadKind::kProbed) [[likely]]
    co_return status;
  if (!context.io.get_requester().can_write) co_return status;  // The agent has tried C6.
  status = co_await read_without_space(context, range, result);
  if (status.get_code() != ErrorCode::kReservationConflict) co_return status;
  co_return co_await read_through_agent(context, range, result);
}

Task<Status> repair_blocks(const EpochContext& context, BlockRange range, bool verify_data) {
  if (context.members.in_sync == 0) co_return co_await wait_for_next_epoch(context, range);
  UnreadableParts unreadable;
  for (BlockRange rest = range; rest.block_count > 0;) {
    BlockRange prefix = rest;
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await repair_prefix(
        context, prefix, verify_data ? ReadMode::kData : ReadMode::kMetadata, unreadable));
    rest.first_block += prefix.block_count;
    rest.block_count -= prefix.block_count;
  }
  if (unreadable.block_count == 0) co_return Status();
  // F1: the rejoin can uncover a lower version that only some replicas have.
  if (unreadable.awaits_rejoin && !verify_data && is_agent(context)) {
    co_return make_error(
        ErrorCode::kRetry, "a damaged block in [{}, {}) of segment {} in group {} awaits a rejoin",
        range.first_block, range.get_end_block(), range.segment.index, to_integer(range.segment.group_id));
  }
  mark_coverage("client_no_intact_copy");
  co_return make_error(ErrorCode::kDataLoss,
                       "{} blocks in [{}, {}) of segment {} in group {} have no intact copy",
                       unreadable.block_count, range.first_block, range.get_end_block(), range.segment.index,
                       to_integer(range.segment.group_id));
}

Status copy_read_result(const RunBuffer& result, const BlockRange& range, size_t offset_bytes,
                        MutableByteSpan output) {
  size_t filled_bytes = 0;
  const std::byte* data = result.data.data();
  for (const BlockRun& run : result.runs) {
    if (!run.has_data()) {
      if ((run.flags & (kRunLost | kRunDamaged | kRunSuspect)) != 0) return make_unreadable_error(range, run);
      continue;
    }
    const size_t block_start = size_t{run.first_block - range.first_block} * kBlockSize;
    const size_t start = std::max(block_start, offset_bytes);
    const size_t end = std::min(block_start + kBlockSize, offset_bytes + output.size());
    std::ranges::fill(output.subspan(filled_bytes, start - offset_bytes - filled_bytes), std::byte{0});
    std::memcpy(output.data() + (start - offset_bytes), data + (start - block_start), end - start);
    filled_bytes = end - offset_bytes;
    data += kBlockSize;
  }
  std::ranges::fill(output.subspan(filled_bytes), std::byte{0});
  return {};
}

}  // namespace twinblock
