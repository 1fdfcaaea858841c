#include "target/recovery/write_history.h"

#include "protocol/group_record.h"
#include "target/recovery/replica_context.h"

namespace twinblock {
namespace {

// The replica's record, with that of a salvage epoch, must fit on the smallest drive.
constexpr int kMaxDroppedWriteCount = 128;
constexpr int kMaxHiddenWriteCount = 8;

bool has_all_copies(const pb::GroupRecord& record) {
  return record.phase() == pb::GROUP_PHASE_SERVING &&
         std::ranges::count_if(record.replicas(), is_in_sync) >= record.copy_count();
}

}  // namespace

void DroppedWrites::restore(const pb::ReplicaReport& report) {
  ranges_ = report.has_dropped_writes() ? std::optional(report.dropped_writes().ranges()) : std::nullopt;
}

void DroppedWrites::add_to_record(pb::ReplicaReport& report) const {
  if (ranges_) *report.mutable_dropped_writes()->mutable_ranges() = *ranges_;
}

bool DroppedWrites::add_writes(const pb::UnmirroredWrites& unsettled_writes, bool has_damaged_map) {
  if (!ranges_) return false;
  ranges_->MergeFrom(unsettled_writes.ranges());
  if (has_damaged_map || unsettled_writes.is_truncated() || ranges_->size() > kMaxDroppedWriteCount)
    ranges_.reset();
  return !ranges_ || !unsettled_writes.ranges().empty();
}

Task<std::optional<VersionedRangeList>> DroppedWrites::list_hidden_writes(BlockStore& store,
                                                                          GroupId group_id) const {
  if (!ranges_) co_return std::nullopt;
  VersionedRangeList hidden_writes;
  for (const pb::VersionedRange& entry : *ranges_) {
    for (BlockRange range = get_block_range(group_id, entry); range.block_count > 0;) {
      RunBuffer metadata;
      if (!(co_await store.read(range, ReadMode::kMetadata, metadata)).is_ok()) co_return std::nullopt;
      for (const BlockRun& run : metadata.runs) {
        if (run.has_flag(kRunUnsettled) && run.version < get_version(entry))
          hidden_writes.Add(make_versioned_range(get_run_range(range.segment, run), get_version(entry)));
      }
      if (hidden_writes.size() > kMaxHiddenWriteCount) co_return std::nullopt;
      remove_prefix(range, metadata.covered_block_count);
    }
  }
  co_return hidden_writes;
}

void MirroredWrites::note_settled_runs(const SegmentId& segment, RunSpan runs) {
  for (const BlockRun& run : runs) {
    if (settled_write_count_ > 0) {
      auto& [range, version] = settled_writes_[(settled_write_count_ - 1) % kMaxMirroredWriteCount];
      if (version == run.version && range.segment == segment && range.get_end_block() == run.first_block) {
        range.block_count += run.block_count;
        continue;
      }
    }
    if (settled_write_count_ < kMaxMirroredWriteCount) settled_writes_.emplace_back();
    settled_writes_[settled_write_count_++ % kMaxMirroredWriteCount] = {get_run_range(segment, run),
                                                                        run.version};
  }
}

void MirroredWrites::record_epoch_change(const pb::GroupRecord& active, const pb::GroupRecord& next,
                                         const VersionedRangeList& unsettled_ranges) {
  if (has_all_copies(next)) return clear();
  const auto is_leaving = [&](const pb::Replica& replica) {
    const pb::Replica* member = find_replica(next, replica.drive_uuid());
    return is_in_sync(replica) && (member == nullptr || !is_in_sync(*member));
  };
  if (std::ranges::none_of(active.replicas(), is_leaving)) return;
  VersionedRangeList ranges;
  for (size_t index = settled_write_count_ - settled_writes_.size(); index < settled_write_count_; ++index) {
    const auto& [range, version] = settled_writes_[index % kMaxMirroredWriteCount];
    ranges.Add(make_versioned_range(range, version));
  }
  add_mirrored_writes(ranges_, ranges);
  // A third replica could still disprove an unsettled write (R8).
  if (!has_all_copies(active) || active.replicas_size() != 2) return;
  unsettled_writes_.set_epoch(next.epoch());
  *unsettled_writes_.mutable_ranges() = unsettled_ranges;
}

void MirroredWrites::record_activation(Epoch epoch) {
  const pb::UnmirroredWrites writes = std::exchange(unsettled_writes_, {});
  if (Epoch{writes.epoch()} == epoch) add_mirrored_writes(ranges_, writes.ranges());
}

}  // namespace twinblock
