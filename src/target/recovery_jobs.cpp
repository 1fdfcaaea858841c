#include "target/recovery_jobs.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/check.h"
#include "base/simulation_hooks.h"
#include "target/recovery/hidden_blocks.h"
#include "target/recovery/preserved_versions.h"
#include "target/recovery/salvage.h"
#include "target/recovery/torn_blocks.h"
#include "target/replica_layouts.h"
#include "target/target_drive.h"

namespace twinblock {
namespace {

Task<> salvage_sources(ReplicaContext& context, std::vector<pb::LostRange>& lost_ranges) {
  lost_ranges = co_await salvage_group(context);
}

}  // namespace

Task<> RecoveryJobs::wait_for_unknown_volumes(const ReplicaContext& context) {
  const auto is_blocked = [&] { return holds_unknown_volume(context.group, drive_, volumes_); };
  if (!is_blocked()) co_return;
  spdlog::warn("group {} on drive {} waits until its unknown volumes are restored or deleted",
               context.group.group_id(), drive_.get_path());
  while (is_blocked()) co_await sleep_for(context.agent.environment, 500ms);
}

Task<> RecoveryJobs::run_over_all_volumes(const ReplicaContext& context, std::function<Task<>()> run_pass) {
  uint64_t transition_count = 0;
  do {
    co_await wait_for_unknown_volumes(context);
    transition_count = volumes_.get_unknown_transition_count();
    co_await run_pass();
  } while (transition_count != volumes_.get_unknown_transition_count());
}

Task<> RecoveryJobs::copy_group(ReplicaContext& context) {
  const std::vector<int> source_indexes = list_other_in_sync_replicas(context);
  TWINBLOCK_CHECK(!source_indexes.empty());
  if (copy_ == nullptr) {
    copy_ = std::make_unique<ReplicaCopy>(context.list_segments());
  } else {
    mark_coverage("copy_resumed");
  }
  if (should_inject_fault("delayed_copy")) co_await sleep_for(context.agent.environment, 2s);
  do {
    co_await copy_->run(context, source_indexes);
    while (omitted_blocks_.finish_copy_pass()) {
      copy_ = std::make_unique<ReplicaCopy>(context.list_segments());
      co_await copy_->run(context, source_indexes);
    }
    co_await wait_for_unknown_volumes(context);
  } while (copy_->add_missing_segments(context.list_segments()));
  while (true) {
    Status status = co_await exchange_preserved_versions(context);
    if (status.is_ok()) status = co_await drop_hidden_blocks(context.store, context.get_group_id());
    if (status.is_ok()) break;
    co_await context.wait_before_retry(status);
  }
}

Task<> RecoveryJobs::count_lost_blocks(const ReplicaContext& context) {
  drive_.invalidate_lost_block_counts(context.get_group_id());
  const auto is_uncounted = [&](const pb::UnreadableBlocks& blocks) {
    return blocks.group_id() == context.group.group_id() && blocks.has_uncounted_marks();
  };
  while (std::ranges::any_of(drive_.make_report().lost_blocks(), is_uncounted))
    co_await sleep_for(context.agent.environment, 10ms);
}

Task<> RecoveryJobs::merge_sources(ReplicaContext& context) {
  for (int source_index = 0; source_index < context.group.replicas_size(); ++source_index) {
    if (source_index == context.replica_index || !is_rule_enabled(ProtocolRule::kE4Merge)) continue;
    mark_coverage("replicas_merged");
    copy_ = std::make_unique<ReplicaCopy>(context.list_segments());
    co_await copy_->run(context, std::vector<int>(1, source_index));
  }
  while (true) {
    const Status status = co_await resolve_torn_blocks(context);
    if (status.is_ok()) break;
    co_await context.wait_before_retry(status);
  }
}

Task<> RecoveryJobs::merge_group(ReplicaContext& context) {
  co_await run_over_all_volumes(context, [&] { return merge_sources(context); });
  co_await context.unreadable_blocks.erase_readable_blocks(context.store);
}

Task<std::vector<pb::LostRange>> RecoveryJobs::salvage_group(ReplicaContext& context) {
  std::vector<pb::LostRange> lost_ranges;
  co_await run_over_all_volumes(context, [&] { return salvage_sources(context, lost_ranges); });
  co_return lost_ranges;
}

}  // namespace twinblock
