#include "target/recovery/revealed_blocks.h"

#include <algorithm>
#include <ranges>

#include "target/recovery/replica_context.h"

namespace twinblock {
namespace {

constexpr size_t kMaxRangeCount = 1024;

}  // namespace

void RevealedBlocks::add_all_blocks(Epoch epoch) {
  untracked_epoch_ = std::max(untracked_epoch_, epoch);
  std::erase_if(epochs_, [&](const auto& entry) { return entry.second <= epoch; });
}

void RevealedBlocks::add_range(const BlockRange& range, Epoch epoch) {
  if (epoch <= untracked_epoch_) return;
  epochs_[range] = epoch;
  if (epochs_.size() > kMaxRangeCount) add_all_blocks(std::ranges::min(std::views::values(epochs_)));
}

Token RevealedBlocks::record_read(const RequestHeader& header, RunSpan runs) {
  const BlockRange& range = header.range;
  if (header.read_mode != ReadMode::kMetadata || header.attachment_id != AttachmentId{}) {
    for (const BlockRun& run : runs) {
      if (!run.has_flag(kRunUnsettled) || Epoch{run.applied_epoch} >= header.epoch) continue;
      // Beside a probe, another member returns the data, unless none has it.
      if (header.read_mode == ReadMode::kData ? run.has_data()
                                              : !unreadable_blocks_.contains(range.segment, run))
        add_range(get_run_range(range.segment, run), header.epoch);
    }
    return {};
  }
  if (range.block_count != 1 || runs.empty() || !runs.front().has_flag(kRunDamaged)) return {};
  Epoch last_epoch = std::max(untracked_epoch_, Epoch{runs.front().applied_epoch});
  for (const auto& [revealed, epoch] : epochs_) {
    if (revealed.segment == range.segment && revealed.first_block <= range.first_block &&
        range.first_block < revealed.get_end_block())
      last_epoch = std::max(last_epoch, epoch);
  }
  return make_token(last_epoch, 0);
}

}  // namespace twinblock
