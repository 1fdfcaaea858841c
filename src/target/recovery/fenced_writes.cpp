#include "target/recovery/fenced_writes.h"

#include <algorithm>

#include "base/simulation_hooks.h"
#include "protocol/salvage_record.h"
#include "protocol/versioned_range.h"
#include "store/run_scanner.h"
#include "target/recovery/preserved_versions.h"
#include "target/recovery/version_namespaces.h"

namespace twinblock {
namespace {

constexpr size_t kMaxUnlistedVersionCount = 256;

// No acknowledgement or read has depended on such a write, because each needs it on all replicas (C1).
bool has_missed_mirrors(const ReplicaContext& context, const SegmentId& segment, const BlockRun& run) {
  const auto& bounds = context.group.kept_versions().highest_unlisted_versions();
  const auto bound =
      std::ranges::find(bounds, to_integer(segment.get_volume_id()), &pb::VersionedRange::volume_id);
  const auto is_same_version = [&](const pb::VersionedRange& entry) {
    return entry.volume_id() == bound->volume_id() && get_version(entry) == run.version;
  };
  return bound != bounds.end() && run.version > get_version(*bound) &&
         std::ranges::none_of(context.group.kept_versions().unlisted_versions(), is_same_version) &&
         is_dropped_by_fence(context, context.replica_index, segment, run);
}

Task<Status> roll_back_block(ReplicaContext& context, BlockRange block) {
  const auto versions = co_await context.store.read_versions(block, VersionFilter::kAll);
  if (!versions.is_ok()) co_return versions.get_status();
  // The zeros below a discard may be missing from the list.
  const auto previous = std::ranges::find_if(*versions, [&](const RunBuffer& version) {
    const BlockRun& run = version.runs.front();
    return run.has_flag(kRunZero) || !has_missed_mirrors(context, block.segment, run);
  });
  if (previous == versions->begin() || previous == versions->end()) co_return Status();
  BlockRun run = previous->runs.front();
  if ((run.get_state_flags() & ~(kRunZero | kRunUnsettled)) != 0) co_return Status();
  // A version above another may be one that an earlier rejoin has replaced.
  if (previous + 1 != versions->end()) run.flags |= kRunUnsettled;
  // R12: the salvage may still mark the block as lost.
  std::vector holders{make_version_holders(context, block.segment.get_volume_id())[context.replica_index]};
  holders.front().is_dropped =
      std::bind_front(is_dropped_by_fence, std::cref(context), context.replica_index);
  const BlockRun mark = make_lost_run(run, versions->front().runs.front().version);
  TWINBLOCK_CO_RETURN_IF_ERROR(co_await preserve_versions(std::move(holders), 0, block.segment, {&mark, 1}));
  mark_coverage("fenced_write_rolled_back");
  co_await context.store.hide_unsettled_blocks(block);
  const Status status = co_await context.restore_block(block.segment, run, previous->data);
  co_await context.store.reveal_hidden_blocks(block);
  co_return status;
}

}  // namespace

void UnlistedVersions::begin_epoch(const pb::GroupRecord& record, bool is_complete) {
  const Epoch epoch{record.epoch()};
  if (is_complete &&
      (epoch_ == epoch || (epoch_ != Epoch{} && epoch_ == Epoch{record.kept_versions().last_report_epoch()})))
    return;
  epoch_ = is_complete ? epoch : Epoch{};
  versions_.clear();
}

void UnlistedVersions::add_version(VolumeId volume_id, Version version) {
  if (get_creation_epoch(version) != epoch_) return;
  auto& [bound, higher_versions] = versions_[volume_id];
  if (version > bound) higher_versions.insert(version);
  if (higher_versions.size() > kMaxUnlistedVersionCount)
    bound = higher_versions.extract(higher_versions.begin()).value();
}

void UnlistedVersions::add_to_report(VolumeId volume_id, Epoch epoch, pb::ReceivedVersions& report) const {
  if (epoch != epoch_) return;
  const auto entry = versions_.find(volume_id);
  const VolumeVersions versions = entry == versions_.end() ? VolumeVersions() : entry->second;
  const BlockRange volume{.segment = {.namespace_id = get_volume_namespace_id(volume_id)}};
  *report.mutable_highest_unlisted_version() = make_versioned_range(volume, versions.bound);
  for (const Version& version : versions.higher_versions)
    *report.mutable_versions()->add_unlisted_versions() = make_versioned_range(volume, version);
}

bool is_mirrored(const pb::GroupRecord& group, const SegmentId& segment, const BlockRun& run) {
  if (!is_rule_enabled(ProtocolRule::kR11MirroredWrites)) return false;
  return std::ranges::any_of(group.mirrored_writes(), [&](const pb::VersionedRange& entry) {
    const BlockRange range = get_block_range(segment.group_id, entry);
    return get_version(entry) == run.version && range.segment == segment &&
           range.first_block <= run.first_block && run.get_end_block() <= range.get_end_block();
  });
}

bool is_dropped_by_fence(const ReplicaContext& context, int index, const SegmentId& segment,
                         const BlockRun& run) {
  const pb::GroupRecord& group = context.group;
  const pb::SalvageSource& source = group.replicas(index).salvage_source();
  const uint32_t since_epoch = source.continuous_since_epoch();
  const bool has_left = source.complete_through_epoch() + 1 < group.epoch() &&
                        (since_epoch == 0 || run.applied_epoch < since_epoch);
  // The report has every acknowledged write only of its last epoch, and only the recent ones. A source
  // without a history may be an image in which an old write is unsettled.
  const bool is_covered =
      get_creation_epoch(run.version) == Epoch{group.kept_versions().last_report_epoch()} &&
      std::ranges::count(group.kept_versions().complete_volume_ids(), to_integer(segment.get_volume_id())) >
          0 &&
      (source.complete_through_epoch() != 0 || !source.received_intervals().empty());
  return run.has_flag(kRunUnsettled) && has_left && is_covered &&
         run.applied_epoch <
             get_first_unfenced_epoch(group.fence_history(), to_integer(segment.get_volume_id())) &&
         VersionSet::can_contain(run.version) && !context.kept_versions.contains(run.version) &&
         !is_mirrored(group, segment, run);
}

Task<Status> roll_back_fenced_writes(ReplicaContext& context, const SupersededWrites& superseded_writes) {
  const pb::Replica& replica = context.get_own_replica();
  const pb::VersionSet& kept_versions = context.group.kept_versions();
  const Epoch epoch{kept_versions.last_report_epoch()};
  // Without a proof (E6), the drive may be an image that lacks a superseded write.
  if (kept_versions.highest_unlisted_versions().empty() || replica.is_unproven() ||
      !context.preserves_versions() || Epoch{replica.salvage_source().complete_through_epoch()} != epoch ||
      !context.store.list_torn_blocks(context.get_group_id()).empty())
    co_return Status();
  std::vector<BlockRange> blocks;
  for (const BlockRange& range : context.store.list_unsettled({.group_id = context.get_group_id()})) {
    RunScanner scanner(context.store, range, ReadMode::kUnsettled);
    while (co_await scanner.read_next()) {
      for (const BlockRun& run : scanner.get_runs()) {
        const BlockRange block = get_run_range(range.segment, run);
        if (run.has_data() && !is_version_namespace(range.segment.namespace_id) &&
            has_missed_mirrors(context, range.segment, run) &&
            !superseded_writes.may_hide_write(block, epoch))
          blocks.push_back(block);
      }
    }
    TWINBLOCK_CO_RETURN_IF_ERROR(scanner.get_status());
  }
  for (const BlockRange& block : blocks) {
    // Without space, the block stays unproven.
    const Status status = co_await roll_back_block(context, block);
    if (status.get_code() != ErrorCode::kNoSpace) TWINBLOCK_CO_RETURN_IF_ERROR(status);
  }
  co_return Status();
}

}  // namespace twinblock
