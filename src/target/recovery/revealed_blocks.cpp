#include "target/recovery/revealed_blocks.h"

#include <algorithm>
#include <ranges>
#include <vector>

#include "protocol/versioned_range.h"
#include "target/recovery/replica_context.h"

namespace twinblock {
namespace {

// Each data block is a run of its own, so a large write would otherwise fill the list.
std::vector<BlockRange> join_selected_runs(const SegmentId& segment, RunSpan runs, const auto& is_selected) {
  std::vector<BlockRange> ranges;
  for (const BlockRun& run : runs) {
    if (!is_selected(run)) continue;
    if (!ranges.empty() && ranges.back().get_end_block() == run.first_block) {
      ranges.back().block_count += run.block_count;
    } else {
      ranges.push_back(get_run_range(segment, run));
    }
  }
  return ranges;
}

}  // namespace

void RevealedBlocks::RangeEpochs::add_all_blocks(Epoch epoch) {
  untracked_epoch = std::max(untracked_epoch, epoch);
  std::erase_if(epochs, [&](const auto& entry) { return entry.second <= epoch; });
}

bool RevealedBlocks::RangeEpochs::add_range(const BlockRange& range, Epoch epoch) {
  const auto covers_range = [&](const auto& entry) {
    const auto& [listed, listed_epoch] = entry;
    return epoch <= listed_epoch && listed.segment == range.segment &&
           listed.first_block <= range.first_block && range.get_end_block() <= listed.get_end_block();
  };
  if (epoch <= untracked_epoch || std::ranges::any_of(epochs, covers_range)) return false;
  epochs[range] = epoch;
  if (epochs.size() > max_range_count) add_all_blocks(std::ranges::min(std::views::values(epochs)));
  return true;
}

void RevealedBlocks::restore(const pb::ReplicaReport& report, GroupId group_id) {
  const pb::RevealedBlocks& stored = report.revealed_blocks();
  incarnation_ = stored.incarnation();
  for (RangeEpochs* ranges : {&ranges_, &stored_ranges_}) {
    ranges->add_all_blocks(Epoch{stored.untracked_epoch()});
    for (const pb::RevealedRange& entry : stored.ranges())
      ranges->add_range(get_block_range(group_id, entry.range()), Epoch{entry.epoch()});
  }
}

pb::RevealedBlocks RevealedBlocks::encode() const {
  pb::RevealedBlocks stored;
  stored.set_incarnation(incarnation_);
  stored.set_untracked_epoch(to_integer(stored_ranges_.untracked_epoch));
  for (const auto& [range, epoch] : stored_ranges_.epochs) {
    pb::RevealedRange& entry = *stored.add_ranges();
    *entry.mutable_range() = make_versioned_range(range, {});
    entry.set_epoch(to_integer(epoch));
  }
  return stored;
}

void RevealedBlocks::record_install(const pb::Replica& replica, Epoch previous_epoch) {
  const uint64_t previous_incarnation = std::exchange(incarnation_, replica.incarnation());
  // An earlier release stores no copy, and so no incarnation.
  if (previous_incarnation != 0 &&
      (previous_incarnation == incarnation_ || previous_incarnation == replica.witnessed_incarnation()))
    return;
  for (RangeEpochs* ranges : {&ranges_, &stored_ranges_}) ranges->add_all_blocks(previous_epoch);
}

void RevealedBlocks::add_range(const BlockRange& range, Epoch epoch) {
  ranges_.add_range(range, epoch);
  if (stored_ranges_.add_range(range, epoch)) ++change_count_;
}

void RevealedBlocks::record_settled_runs(const RequestHeader& header, RunSpan runs) {
  const auto is_old = [&](const BlockRun& run) { return get_creation_epoch(run.version) < header.epoch; };
  for (const BlockRange& range : join_selected_runs(header.range.segment, runs, is_old)) {
    if (stored_ranges_.add_range(range, header.epoch)) ++change_count_;
  }
}

Token RevealedBlocks::record_read(const RequestHeader& header, RunSpan runs) {
  const BlockRange& range = header.range;
  if (header.read_mode != ReadMode::kMetadata || header.attachment_id != AttachmentId{}) {
    const auto is_revealed = [&](const BlockRun& run) {
      if (!run.has_flag(kRunUnsettled) || Epoch{run.applied_epoch} >= header.epoch) return false;
      // Beside a probe, another member returns the data, unless none has it.
      return header.read_mode == ReadMode::kData ? run.has_data()
                                                 : !unreadable_blocks_.contains(range.segment, run);
    };
    for (const BlockRange& revealed : join_selected_runs(range.segment, runs, is_revealed))
      add_range(revealed, header.epoch);
    return {};
  }
  if (range.block_count != 1 || runs.empty() || !runs.front().has_flag(kRunDamaged)) return {};
  Epoch last_epoch = std::max(ranges_.untracked_epoch, Epoch{runs.front().applied_epoch});
  for (const auto& [revealed, epoch] : ranges_.epochs) {
    if (revealed.segment == range.segment && revealed.first_block <= range.first_block &&
        range.first_block < revealed.get_end_block())
      last_epoch = std::max(last_epoch, epoch);
  }
  return make_token(last_epoch, 0);
}

}  // namespace twinblock
