#include "target/recovery/version_table.h"

#include <algorithm>

#include "protocol/group_record.h"
#include "target/recovery/run_cursor.h"

namespace twinblock {
namespace {

// Bounds the space that the versions of one table take before their lost marks free any.
constexpr size_t kMaxRowCount = kMaxDataBlockCount;

Task<Result<RunBuffer>> read_remote_namespace(ReplicaContext& context, int index, BlockRange range,
                                              ReadMode mode) {
  if (!context.group.replicas(index).has_version_layers()) {
    if (get_version_namespace(range.segment.namespace_id).kind != VersionKind::kCurrent)
      co_return RunBuffer{.covered_block_count = range.block_count};
    range = to_volume_namespace(range);
  }
  Result<RunBuffer> content = co_await context.read_source(index, range, mode);
  if (content.is_ok()) co_await context.pace_copy(get_request_price(content->data.size()));
  co_return content;
}

Task<Status> write_remote_namespace(ReplicaContext& context, int index, BlockRange range, RunBuffer content) {
  co_return co_await context.agent.copy_client->write_replica(
      index, range, context.get_epoch(), to_span(content.runs), content.data, context.get_deadline());
}

// Appends the prefix of `runs` that `content` covers to `batch`, up to the limits of one write.
Status append_read_runs(RunSpan runs, const RunBuffer& content, RunBuffer& batch) {
  const uint32_t end_block = runs.front().first_block + content.covered_block_count;
  RunSpan read_runs = to_span(content.runs);
  ByteSpan data = content.data;
  for (const BlockRun& run : runs.first(std::min<size_t>(runs.size(), kMaxRunCount))) {
    if (run.has_data()) {
      if (run.first_block >= end_block) break;
      for (; !read_runs.empty() && read_runs.front().first_block < run.first_block;
           read_runs = read_runs.subspan(1))
        data = data.subspan(read_runs.front().has_data() ? kBlockSize : 0);
      if (read_runs.empty() || read_runs.front().first_block != run.first_block ||
          read_runs.front().version != run.version || !read_runs.front().has_data())
        return {ErrorCode::kRetry, "a version of a lost block has changed on its holder"};
      batch.data.append(data.first(kBlockSize));
    }
    batch.runs.push_back(run);
  }
  return {};
}

bool was_complete(const pb::GroupRecord& group, const pb::Replica& replica) {
  return replica.salvage_source().was_in_sync() ||
         (group.phase() == pb::GROUP_PHASE_SALVAGING
              ? replica.salvage_source().complete_through_epoch() != 0
              : is_in_sync(replica) || replica.last_in_sync_epoch() != 0);
}

}  // namespace

VersionHolder make_local_holder(ReplicaContext& context, std::function<Status()> check_access) {
  return {.read_namespace = std::bind_front(read_version_namespace, std::ref(context.store)),
          .write_namespace = std::bind_front(write_version_namespace, std::ref(context.store),
                                             std::ref(context.scheduler), std::move(check_access)),
          .was_complete = was_complete(context.group, context.get_own_replica())};
}

std::vector<VersionHolder> make_version_holders(ReplicaContext& context, VolumeId volume_id) {
  const auto check_volume = [&context, volume_id] {
    return context.is_deleted(volume_id) ? Status(ErrorCode::kNotFound) : Status();
  };
  std::vector<VersionHolder> holders;
  holders.reserve(context.group.replicas_size());
  for (int index = 0; index < context.group.replicas_size(); ++index) {
    holders.push_back(
        index == context.replica_index
            ? make_local_holder(context, check_volume)
            : VersionHolder{
                  .read_namespace = std::bind_front(read_remote_namespace, std::ref(context), index),
                  .write_namespace = std::bind_front(write_remote_namespace, std::ref(context), index),
                  .was_complete = was_complete(context.group, context.group.replicas(index))});
  }
  return holders;
}

Task<Status> VersionTable::load_columns(int holder_index, VersionKind kind, BlockRange& window) {
  const bool has_ranks = kind != VersionKind::kCurrent && kind != VersionKind::kLostPage;
  const uint8_t rank_count = has_ranks ? kVersionRankCount : 1;
  for (uint8_t rank = 0; rank < rank_count; ++rank) {
    auto content = co_await holders_[holder_index].read_namespace(to_version_namespace(window, {kind, rank}),
                                                                  ReadMode::kMetadata);
    if (!content.is_ok()) co_return content.get_status();
    window.block_count = content->covered_block_count;
    if (content->runs.empty() && kind != VersionKind::kCurrent) break;
    columns_.push_back({holder_index, {kind, rank}, std::move(content->runs)});
  }
  co_return Status();
}

Task<Status> VersionTable::load_rows(SegmentId segment, RunList& selected_runs) {
  TWINBLOCK_CHECK(!selected_runs.empty() && columns_.empty());
  segment_ = segment;
  BlockRange window = get_covering_range(segment, to_span(selected_runs));
  for (int index = 0; index < std::ssize(holders_); ++index) {
    // A version moves only towards the stored kinds, so this order misses none that moves meanwhile.
    for (const VersionKind kind : {VersionKind::kCurrent, VersionKind::kReplaced, VersionKind::kLostPage,
                                   VersionKind::kTorn, VersionKind::kPreserved, VersionKind::kDropped})
      TWINBLOCK_CO_RETURN_IF_ERROR(co_await load_columns(index, kind, window));
  }
  std::vector<RunCursor> cursors;
  cursors.reserve(columns_.size());
  for (const Column& column : columns_) cursors.emplace_back(to_span(column.runs));
  RunList remaining_runs;
  for (BlockRun rest : selected_runs) {
    while (rest.block_count > 0 && rest.first_block < window.get_end_block() && rows_.size() < kMaxRowCount) {
      Row& row = rows_.emplace_back(Row{rest, {}});
      uint32_t end_block = std::min(rest.get_end_block(), window.get_end_block());
      for (RunCursor& cursor : cursors)
        end_block = row.runs.emplace_back(cursor.get_run(rest.first_block, end_block)).get_end_block();
      row.selected_run.block_count = end_block - rest.first_block;
      for (BlockRun& run : row.runs) run.block_count = row.selected_run.block_count;
      rest.block_count -= row.selected_run.block_count;
      rest.first_block = end_block;
    }
    if (rest.block_count > 0) remaining_runs.push_back(rest);
  }
  selected_runs = std::move(remaining_runs);
  co_return Status();
}

std::vector<VersionTable::Candidate> VersionTable::list_candidates(const Row& row) const {
  // For one version, the highest value decides.
  enum class Evidence : uint8_t { kDroppedOnHolder, kNotDropped, kStoredAsDropped };
  std::map<Version, std::pair<Evidence, size_t>, std::greater<>> versions;
  for (size_t index = 0; index < columns_.size(); ++index) {
    const auto& [holder_index, version_namespace, runs] = columns_[index];
    const VersionHolder& holder = holders_[holder_index];
    const BlockRun& run = row.runs[index];
    const Version version = version_namespace.kind == VersionKind::kCurrent
                                ? std::max(run.version, kUnwrittenVersion)
                                : run.version;
    if (!is_intact(run) || version == Version{} ||
        (version == kUnwrittenVersion && !version_namespace.is_stored() && !holder.was_complete))
      continue;
    const bool is_dropped =
        !version_namespace.is_stored() && holder.is_dropped && holder.is_dropped(segment_, run);
    const Evidence evidence = version_namespace.kind == VersionKind::kDropped ? Evidence::kStoredAsDropped
                              : is_dropped                                    ? Evidence::kDroppedOnHolder
                                                                              : Evidence::kNotDropped;
    Evidence& strongest = versions.try_emplace(version, evidence, index).first->second.first;
    strongest = std::max(strongest, evidence);
  }
  std::vector<Candidate> candidates;
  for (const auto& [version, entry] : versions) {
    const auto& [evidence, index] = entry;
    candidates.push_back({row.runs[index], index, evidence != Evidence::kNotDropped});
    candidates.back().run.version = version;
  }
  return candidates;
}

Task<Status> VersionTable::transfer_runs(size_t column_index, RunSpan runs, RunWriter write_runs) const {
  const Column& column = columns_[column_index];
  while (!runs.empty()) {
    const auto content = co_await holders_[column.holder_index].read_namespace(
        to_version_namespace(get_covering_range(segment_, runs), column.version_namespace), ReadMode::kData);
    if (!content.is_ok()) co_return content.get_status();
    RunBuffer batch;
    TWINBLOCK_CO_RETURN_IF_ERROR(append_read_runs(runs, *content, batch));
    runs = runs.subspan(batch.runs.size());
    const BlockRange range = get_covering_range(segment_, to_span(batch.runs));
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await write_runs(range, std::move(batch)));
  }
  co_return Status();
}

}  // namespace twinblock
