#include "target/recovery/repair_delegates.h"

#include <algorithm>

namespace twinblock {
namespace {

constexpr Duration kDelegationLifetime = 10s;
constexpr Duration kPollInterval = 50ms;
constexpr size_t kMaxDelegatedRangeCount = 4096;
// Leaves out the writes of running attachments, which settle them.
constexpr Duration kMinDelegatedWriteAge = 500ms;

}  // namespace

std::optional<pb::RepairDelegation> RepairDelegates::add_delegate(pb::RepairDelegation delegation) {
  const TimePoint now = context_.agent.environment.get_time();
  const VolumeId volume_id{delegation.volume_id()};
  std::erase_if(expiry_times_, [&](const auto& entry) { return entry.second <= now; });
  expiry_times_[{volume_id, delegation.principal()}] = now + kDelegationLifetime;
  additions_.notify_all();
  for (const BlockRange& range :
       context_.store.list_unsettled({context_.get_group_id(), get_volume_namespace_id(volume_id),
                                      now - kMinDelegatedWriteAge, kMaxDelegatedRangeCount})) {
    pb::VersionedRange& entry = *delegation.add_ranges();
    entry.set_segment_index(range.segment.index);
    entry.set_first_block(range.first_block);
    entry.set_block_count(range.block_count);
  }
  if (delegation.ranges().empty()) return std::nullopt;
  return delegation;
}

bool RepairDelegates::is_delegate(VolumeId volume_id, const std::string& principal) const {
  const auto entry = expiry_times_.find({volume_id, principal});
  return entry != expiry_times_.end() && context_.agent.environment.get_time() < entry->second;
}

void RepairDelegates::record_no_space(VolumeId volume_id, const std::string& principal) {
  if (is_delegate(volume_id, principal)) no_space_times_[volume_id] = context_.agent.environment.get_time();
}

Task<RunList> RepairDelegates::read_unsettled_runs(BlockRange range) {
  RunList runs;
  while (range.block_count > 0) {
    RunBuffer metadata;
    if (!(co_await context_.store.read(range, ReadMode::kMetadata, metadata)).is_ok()) {
      co_await sleep_for(context_.agent.environment, kPollInterval);
      continue;
    }
    std::ranges::copy_if(metadata.runs, std::back_inserter(runs), [](const BlockRun& run) {
      return run.has_flag(kRunUnsettled) || run.has_flag(kRunSuspect);
    });
    remove_prefix(range, metadata.covered_block_count);
  }
  co_return runs;
}

Task<Status> RepairDelegates::wait_for_repair(std::vector<BlockRange> ranges) {
  co_await additions_.wait();
  const TimePoint start_time = context_.agent.environment.get_time();
  for (const BlockRange& range : ranges) {
    const RunList runs = co_await read_unsettled_runs(range);
    for (const BlockRun& run : runs) {
      for (;;) {
        const RunList remaining_runs = co_await read_unsettled_runs(get_run_range(range.segment, run));
        if (std::ranges::count(remaining_runs, run.version, &BlockRun::version) == 0) break;
        const auto report = no_space_times_.find(range.segment.get_volume_id());
        if (report != no_space_times_.end() && report->second >= start_time) co_return ErrorCode::kNoSpace;
        co_await sleep_for(context_.agent.environment, kPollInterval);
      }
    }
  }
  co_return Status();
}

}  // namespace twinblock
