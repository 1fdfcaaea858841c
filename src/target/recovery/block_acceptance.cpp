#include "target/recovery/block_acceptance.h"

#include <algorithm>
#include <map>

#include "base/simulation_hooks.h"
#include "protocol/group_record.h"
#include "protocol/lost_range_list.h"
#include "store/run_hash.h"
#include "target/recovery/run_cursor.h"
#include "target/recovery/version_table.h"

namespace twinblock {
namespace {

// An accepted block frees the space of its preserved versions a few seconds later.
constexpr Duration kSpaceTimeout = 20s;

class BlockAcceptor {
 public:
  BlockAcceptor(ReplicaContext& context, ReplicaRepair& repair, std::function<bool()> has_earlier_writer)
      : context_(context), repair_(repair), has_earlier_writer_(std::move(has_earlier_writer)) {}

  Task<pb::AcceptanceResult> accept_volume() {
    result_.set_group_id(context_.group.group_id());
    result_.set_epoch(context_.group.epoch());
    for (BlockRange range : context_.agent.volumes.list_segments(context_.get_group_id())) {
      while (range.segment.get_volume_id() == volume_id_ && range.block_count > 0 &&
             !context_.is_deleted(range.segment) && !result_.is_out_of_space()) {
        const Status status = co_await accept_window(range);
        result_.set_is_out_of_space(status.get_code() == ErrorCode::kNoSpace &&
                                    context_.agent.environment.get_time() >= space_deadline_);
        if (!status.is_ok() && !result_.is_out_of_space()) co_await context_.wait_before_retry(status);
        co_await sleep_for(context_.agent.environment, 0s);
      }
    }
    for (pb::LostRange& range : accepted_ranges_.take_ranges())
      *result_.add_accepted_ranges() = std::move(range);
    for (pb::LostRange& range : lost_ranges_.take_ranges()) *result_.add_lost_ranges() = std::move(range);
    co_return std::move(result_);
  }

 private:
  Version get_accepted_version(const BlockRun& state) const {
    return {state.version.major, to_integer(make_token(context_.get_epoch(), 0))};
  }

  // By an attempt of the same command that an epoch change has interrupted.
  bool was_accepted_earlier(const BlockRun& run) const {
    const Epoch epoch = get_token_epoch(Token{run.version.minor});
    return is_intact(run) && Token{run.version.minor} == make_token(epoch, 0) &&
           epoch >= Epoch{context_.group.block_acceptance().first_epoch()} && epoch < context_.get_epoch();
  }

  // A write in flight must not be acknowledged as superseded by the accepted version. A block with the major
  // version of a mark refuses such a write.
  bool may_replace_state(BlockRun state) const {
    if (get_creation_epoch(state.version) > context_.get_epoch() ||
        state.version >= get_accepted_version(state))
      return false;
    const bool is_old = get_creation_epoch(state.version) < context_.get_epoch();
    state.version = get_accepted_version(state);
    return is_restored_block(state) || (is_old && !has_earlier_writer_());
  }

  // Above layer 0, the previous content of a block without any version is that of the lower layers (S2).
  bool may_inherit_blocks(const SegmentId& segment, const BlockRun& state,
                          const std::vector<VersionTable::Candidate>& candidates) const {
    return is_lost(state) && (context_.get_gap_flags(segment) & kRunUnwritten) != 0 &&
           std::ranges::all_of(candidates, &VersionTable::Candidate::is_dropped);
  }

  void add_to_list(LostRangeList& ranges, const SegmentId& segment, const BlockRun& run) const {
    const VolumeCatalog& volumes = context_.agent.volumes;
    if (const VolumeLayout* layout = volumes.find_layout(volume_id_)) {
      ranges.add_blocks(get_run_range(segment, run), *layout,
                        volumes.get_size_bytes(volume_id_) / kBlockSize);
    }
  }

  // Handles a prefix of `range`, and removes it.
  Task<Status> accept_window(BlockRange& range) {
    RunBuffer states;
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await context_.store.read(range, ReadMode::kMetadata, states));
    RunList selected_runs;
    uint64_t deferred_block_count = 0;
    for (const BlockRun& run : states.runs) {
      if (!is_lost(run) && run.flags != (kRunDamaged | kRunUnsettled)) continue;
      if (may_replace_state(run)) {
        selected_runs.push_back(run);
      } else {
        deferred_block_count += run.block_count;
      }
    }
    RunList lost_runs;
    const std::vector<VersionHolder> holders = make_version_holders(context_, volume_id_);
    while (!selected_runs.empty()) {
      VersionTable table(holders);
      TWINBLOCK_CO_RETURN_IF_ERROR(co_await table.load_rows(range.segment, selected_runs));
      std::map<size_t, RunList> runs_by_column;
      RunList gaps;
      for (const VersionTable::Row& row : table.get_rows()) {
        const std::vector<VersionTable::Candidate> candidates = table.list_candidates(row);
        // A higher version is an overwrite that has not reached this replica yet.
        const auto best = std::ranges::find_if(candidates, [&](const VersionTable::Candidate& candidate) {
          return !candidate.is_dropped && candidate.run.version <= get_accepted_version(row.selected_run);
        });
        if (best != candidates.end()) {
          runs_by_column[best->column_index].push_back(best->run);
        } else if (may_inherit_blocks(range.segment, row.selected_run, candidates)) {
          gaps.push_back({.first_block = row.selected_run.first_block,
                          .block_count = row.selected_run.block_count,
                          .flags = kRunZero});
        } else {
          lost_runs.push_back(row.selected_run);
        }
      }
      for (RunSpan rest = to_span(gaps); !rest.empty();) {
        const RunSpan batch = rest.first(std::min<size_t>(rest.size(), kMaxRunCount));
        rest = rest.subspan(batch.size());
        TWINBLOCK_CO_RETURN_IF_ERROR(co_await store_accepted_runs(to_span(states.runs),
                                                                  get_covering_range(range.segment, batch),
                                                                  {.runs = {batch.begin(), batch.end()}}));
      }
      for (const auto& [column_index, runs] : runs_by_column) {
        TWINBLOCK_CO_RETURN_IF_ERROR(co_await table.transfer_runs(
            column_index, to_span(runs),
            std::bind_front(&BlockAcceptor::store_accepted_runs, this, to_span(states.runs))));
      }
    }
    for (const BlockRun& run : states.runs) {
      if (was_accepted_earlier(run)) add_to_list(accepted_ranges_, range.segment, run);
    }
    for (const BlockRun& run : lost_runs) add_to_list(lost_ranges_, range.segment, run);
    result_.set_deferred_block_count(result_.deferred_block_count() + deferred_block_count);
    remove_prefix(range, states.covered_block_count);
    co_return Status();
  }

  Task<Status> store_accepted_runs(RunSpan states, BlockRange range, RunBuffer content) {
    mark_coverage("unproven_block_accepted");
    RunCursor cursor(states);
    for (BlockRun& run : content.runs) {
      if (run.version <= kUnwrittenVersion) run.flags |= context_.get_gap_flags(range.segment);
      run.version = get_accepted_version(cursor.get_run(run.first_block, run.get_end_block()));
      run.flags |= kRunUnsettled;
    }
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await context_.store_runs(
        range.segment, {content.runs.data(), content.runs.size()}, content.data));
    for (const BlockRun& run : content.runs) add_to_list(accepted_ranges_, range.segment, run);
    space_deadline_ = context_.agent.environment.get_time() + kSpaceTimeout;
    // A rejoin would drop the blocks until the mirrors have them.
    repair_.record_write();
    while (is_writable(context_.group) && !context_.is_deleted(range.segment)) {
      const Status status = co_await context_.agent.repair_client->repair_range(
          range, context_.get_epoch(), false, context_.get_deadline());
      if (status.is_ok() || status.get_code() == ErrorCode::kDataLoss) break;
      if (status.get_code() == ErrorCode::kNoSpace) co_return status;
      co_await context_.wait_before_retry(status);
    }
    co_return Status();
  }

  ReplicaContext& context_;
  ReplicaRepair& repair_;
  std::function<bool()> has_earlier_writer_;
  VolumeId volume_id_{context_.group.block_acceptance().volume_id()};
  LostRangeList accepted_ranges_;
  LostRangeList lost_ranges_;
  TimePoint space_deadline_ = context_.agent.environment.get_time() + kSpaceTimeout;
  pb::AcceptanceResult result_;
};

}  // namespace

Task<pb::AcceptanceResult> accept_unproven_blocks(ReplicaContext& context, ReplicaRepair& repair,
                                                  std::function<bool()> has_earlier_writer) {
  TWINBLOCK_CHECK(context.group.has_block_acceptance());
  BlockAcceptor acceptor(context, repair, std::move(has_earlier_writer));
  co_return co_await acceptor.accept_volume();
}

}  // namespace twinblock
