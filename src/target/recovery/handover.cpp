#include "target/recovery/handover.h"

#include "base/simulation_hooks.h"
#include "io/task_scope.h"
#include "protocol/versioned_range.h"
#include "store/run_scanner.h"
#include "target/recovery/run_cursor.h"

namespace twinblock {
namespace {

constexpr int kHandoverWorkerCount = 8;

Task<> run_worker(ReplicaContext& context, const pb::Handover& handover, int first_index, bool& is_complete) {
  for (int index = first_index; is_complete && index < handover.ranges_size();
       index += kHandoverWorkerCount) {
    const pb::VersionedRange& entry = handover.ranges(index);
    const BlockRange range = get_block_range(context.get_group_id(), entry);
    const Version version = get_version(entry);
    if (context.is_deleted(range.segment)) continue;
    if (co_await has_version(context, range, version)) continue;
    // Only the resulting version matters.
    std::ignore = co_await context.agent.repair_client->repair_range(range, context.get_epoch(), false,
                                                                     context.get_deadline());
    if (!co_await has_version(context, range, version)) is_complete = false;
  }
}

}  // namespace

Task<bool> has_version(ReplicaContext& context, BlockRange range, Version version) {
  RunScanner scanner(context.store, range, ReadMode::kMetadata);
  while (co_await scanner.read_next()) {
    RunCursor cursor(scanner.get_runs());
    const uint32_t end_block = scanner.get_window().get_end_block();
    for (uint32_t block = scanner.get_window().first_block; block < end_block;) {
      const BlockRun run = cursor.get_run(block, end_block);
      if (run.has_flag(kRunSuspect) || run.has_flag(kRunDamaged) || run.version < version) co_return false;
      block = run.get_end_block();
    }
  }
  co_return scanner.get_status().is_ok();
}

Task<bool> copy_unsettled_blocks(ReplicaContext& context, const pb::Handover& handover) {
  if (!is_rule_enabled(ProtocolRule::kR9Handover)) co_return true;
  bool is_complete = true;
  TaskScope workers(context.agent.environment);
  for (int index = 0; index < kHandoverWorkerCount; ++index)
    workers.spawn(run_worker(context, handover, index, is_complete));
  co_await workers.wait_for_all();
  if (!is_complete) co_return false;
  const auto check_runs = [&](const SegmentId& /*segment*/, RunSpan runs) {
    is_complete &= std::ranges::none_of(runs, [](const BlockRun& run) { return run.has_flag(kRunSuspect); });
  };
  const Status status =
      co_await scan_metadata(context.agent.environment, context.store, context.get_group_id(), check_runs);
  co_return status.is_ok() && is_complete;
}

}  // namespace twinblock
