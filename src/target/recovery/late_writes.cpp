#include "target/recovery/late_writes.h"

#include "protocol/versioned_range.h"
#include "store/run_scanner.h"
#include "target/recovery/handover.h"
#include "target/recovery/hidden_blocks.h"

namespace twinblock {

Task<> remove_known_writes(ReplicaContext& context, pb::Handover& comparison) {
  VersionedRangeList missing_writes;
  for (const pb::VersionedRange& entry : comparison.ranges()) {
    const BlockRange range = get_block_range(context.get_group_id(), entry);
    // Volume id 0 stands for more writes than a list holds.
    if (entry.volume_id() == 0 || !co_await has_version(context, range, get_version(entry)))
      *missing_writes.Add() = entry;
  }
  comparison.mutable_ranges()->Swap(&missing_writes);
}

Task<> hide_unrestored_blocks(ReplicaContext& context) {
  // A torn or damaged version stays hidden.
  std::vector<BlockRange> restored_ranges;
  for (const pb::VersionedRange& entry : context.get_own_replica().restored_writes()) {
    const UnsettledQuery query{.group_id = context.get_group_id(),
                               .namespace_id = get_volume_namespace_id(VolumeId{entry.volume_id()})};
    for (const BlockRange& range : context.store.list_unsettled(query)) {
      RunScanner scanner(context.store, range, ReadMode::kUnsettled);
      while (co_await scanner.read_next()) {
        for (const BlockRun& run : scanner.get_runs()) {
          if ((run.get_state_flags() & ~kRunZero) == kRunUnsettled)
            restored_ranges.push_back(get_run_range(range.segment, run));
        }
      }
    }
  }
  co_await hide_unsettled_blocks(context.store, context.get_group_id());
  for (const BlockRange& range : restored_ranges) co_await context.store.reveal_hidden_blocks(range);
}

Task<> repair_restored_writes(ReplicaContext& context, ReplicaRepair& repair) {
  for (const pb::VersionedRange& entry : context.get_own_replica().restored_writes()) {
    for (;;) {
      const Status status = co_await repair.repair_volume(VolumeId{entry.volume_id()});
      if (status.is_ok()) break;
      co_await context.wait_before_retry(status);
    }
  }
}

}  // namespace twinblock
