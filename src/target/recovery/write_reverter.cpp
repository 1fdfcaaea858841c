#include "target/recovery/write_reverter.h"

#include <algorithm>

#include "base/simulation_hooks.h"
#include "protocol/group_record.h"
#include "target/recovery/run_cursor.h"

namespace twinblock {
namespace {

// A fence must also complete between replicas that are cut from each other.
constexpr Duration kMaxFenceDelay = 2s;

}  // namespace

Task<> WriteReverter::revert_volume(VolumeId volume_id, std::function<bool()> has_writer) {
  // A third replica could keep the write while the second has the zeros.
  if (context_.group.replicas_size() != 2 || context_.group.phase() != pb::GROUP_PHASE_SERVING ||
      !is_in_sync(context_.get_own_replica()) ||
      std::ranges::count(context_.group.unrepaired_volume_ids(), to_integer(volume_id)) == 0)
    co_return;
  if (running_volume_ids_.insert(volume_id).second)
    tasks_.spawn(revert_segments(volume_id, std::move(has_writer)));
  const TimePoint deadline = context_.agent.environment.get_time() + kMaxFenceDelay;
  while (running_volume_ids_.contains(volume_id) && co_await completions_.wait(deadline)) {
  }
}

bool WriteReverter::refuses_repair(const SegmentId& segment, RunSpan runs) const {
  if (!is_rule_enabled(ProtocolRule::kF8RefuseRepair)) return false;
  return std::ranges::any_of(runs, [&](const BlockRun& run) {
    return run.has_data() && get_creation_epoch(run.version) < context_.get_epoch() &&
           refused_blocks_.contains(get_run_range(segment, run));
  });
}

Task<> WriteReverter::revert_segments(VolumeId volume_id, std::function<bool()> has_writer) {
  for (BlockRange rest : context_.agent.volumes.list_segments(context_.get_group_id())) {
    while (rest.segment.get_volume_id() == volume_id && rest.block_count > 0 && !has_writer() &&
           !context_.is_deleted(rest.segment)) {
      const BlockRange range = rest;
      const Result<RunList> runs = co_await select_blocks(rest, has_writer);
      if (!runs.is_ok()) {
        co_await context_.wait_before_retry(runs.get_status());
        continue;
      }
      while (!runs->empty() && !context_.is_deleted(range.segment)) {
        mark_coverage("fenced_write_reverted");
        const Status status = co_await context_.agent.repair_client->write_replica(
            get_mirror_index(), range, context_.get_epoch(), to_span(*runs), {}, context_.get_deadline());
        if (status.is_ok()) break;
        co_await context_.wait_before_retry(status);
      }
    }
  }
  running_volume_ids_.erase(volume_id);
  completions_.notify_all();
}

Task<Result<RunList>> WriteReverter::select_blocks(BlockRange& range,
                                                   const std::function<bool()>& has_writer) {
  const RequestHeader probe{.opcode = Opcode::kRead,
                            .read_mode = ReadMode::kUnsettled,
                            .epoch = context_.get_epoch(),
                            .range = range};
  const auto reply =
      co_await context_.agent.repair_client->call_replica(get_mirror_index(), probe, context_.get_deadline());
  if (!reply.is_ok()) co_return reply.get_status();
  remove_prefix(range, reply->content.covered_block_count);
  RunList zero_runs;
  // A later attachment takes only tokens of this epoch or a later one, which are above the zeros.
  if (has_writer()) co_return zero_runs;
  for (const BlockRun& run : reply->content.runs) {
    if (run.flags != kRunUnsettled || get_creation_epoch(run.version) >= context_.get_epoch()) continue;
    const BlockRange block = get_run_range(range.segment, run);
    refused_blocks_.insert(block);
    RunBuffer content;
    const Status status = co_await context_.store.read(block, ReadMode::kMetadata, content);
    const BlockRun local = get_block_state(content, block.first_block);
    if (!status.is_ok() || (local.get_state_flags() & ~kRunUnsettled) != kRunZero ||
        local.version >= run.version) {
      refused_blocks_.erase(block);
      continue;
    }
    const uint32_t flags = is_unwritten(local) ? context_.get_gap_flags(range.segment) : uint32_t{kRunZero};
    // No token has the counter 0.
    zero_runs.push_back({.first_block = block.first_block,
                         .block_count = 1,
                         .version = {run.version.major, to_integer(make_token(context_.get_epoch(), 0))},
                         .flags = flags | kRunUnsettled});
  }
  co_return zero_runs;
}

}  // namespace twinblock
