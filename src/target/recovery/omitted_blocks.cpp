#include "target/recovery/omitted_blocks.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/simulation_hooks.h"
#include "target/recovery/run_cursor.h"

namespace twinblock {

Task<Status> OmittedBlocks::store_repair(BlockStore& store, BlockRange range, RunSpan runs, ByteSpan data,
                                         std::function<Status(const Status&)> check_request) {
  TWINBLOCK_CHECK(range.block_count <= kMaxDataBlockCount);
  mark_coverage("target_omitted_block");
  PendingRepair pending;
  pending.range = range;
  pending_repairs_.push_back(pending);
  may_exist_ = has_changed_ = true;
  RunBuffer stored;
  TWINBLOCK_CO_RETURN_IF_ERROR(check_request(co_await store.read(range, ReadMode::kMetadata, stored)));
  RunList kept_runs;
  Buffer kept_data;
  for (BlockRun run : runs) {
    if (run.has_data()) {
      const BlockRun state = get_block_state(stored, run.first_block);
      if (state.has_data() || state.has_flag(kRunTorn)) {
        kept_data.append(data.first(kBlockSize));
      } else {
        run.flags |= kRunDamaged | kRunUnsettled;
      }
      data = data.subspan(kBlockSize);
    }
    kept_runs.push_back(run);
  }
  co_return (co_await store.write(range.segment, to_span(kept_runs), kept_data, WriteClass::kRepair))
      .get_status();
}

bool OmittedBlocks::is_storing(const BlockRange& range) const {
  return std::ranges::any_of(pending_repairs_, [&](const PendingRepair& pending) {
    return pending.range.segment == range.segment && pending.range.first_block < range.get_end_block() &&
           range.first_block < pending.range.get_end_block();
  });
}

bool OmittedBlocks::finish_copy_pass() {
  may_exist_ = std::exchange(has_changed_, !pending_repairs_.empty());
  return may_exist_;
}

}  // namespace twinblock
