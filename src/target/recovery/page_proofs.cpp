#include "target/recovery/page_proofs.h"

#include <algorithm>
#include <charconv>

#include "client/io/io_context.h"
#include "protocol/group_record.h"
#include "protocol/salvage_record.h"
#include "target/recovery/page_sources.h"
#include "target/recovery/run_cursor.h"

namespace twinblock {
namespace {

constexpr std::string_view kPageProofKeyPrefix = "page-proofs/1/";
// For each page, which has fewer extents. The record must fit on the smallest drive.
constexpr int kMaxProofCount = 128;

std::string make_page_proof_key(const KeptPage& page) {
  const SegmentId& segment = page.range.segment;
  return fmt::format("{}{}/{}/{}/{}", kPageProofKeyPrefix, to_integer(segment.group_id),
                     to_integer(segment.namespace_id), segment.index, page.tag);
}

// R5: whether the source has received every acknowledged write.
bool has_received_every_write(const pb::GroupRecord& group, const pb::SalvageSource& source) {
  uint32_t covered_epoch = source.complete_through_epoch();
  for (uint32_t previous_epoch = 0; covered_epoch > previous_epoch;) {
    previous_epoch = covered_epoch;
    const uint32_t since_epoch = source.continuous_since_epoch();
    if (covered_epoch + 1 >= (since_epoch != 0 ? since_epoch : group.epoch())) return true;
    for (const pb::EpochInterval& interval : source.received_intervals()) {
      if (interval.first_epoch() <= covered_epoch + 1)
        covered_epoch = std::max(covered_epoch, get_final_epoch(interval));
    }
  }
  return false;
}

bool can_prove_pages(const ReplicaContext& context) {
  const pb::GroupRecord& group = context.group;
  const pb::Replica& replica = context.get_own_replica();
  if (!has_current_pages(context) || replica.is_unproven()) return false;
  // The only in_sync replica and the destination of a map repair need no proof, as all marks are their own.
  if (group.phase() == pb::GROUP_PHASE_SERVING)
    return is_in_sync(replica) && std::ranges::count_if(group.replicas(), is_in_sync) > 1;
  return is_map_repair(group) && !replica.has_damaged_map() &&
         has_received_every_write(group, replica.salvage_source());
}

// A read may have returned such a write, which the sources of a map repair lack. Shortens `range` to a prefix
// with one result.
bool has_unmirrored_write(const pb::GroupRecord& group, BlockRange& range) {
  for (const pb::VersionedRange& entry : group.unmirrored_writes()) {
    if (entry.volume_id() == 0) return true;
    const BlockRange written = get_block_range(range.segment.group_id, entry);
    if (!is_overlapping(written, range)) continue;
    if (written.first_block <= range.first_block) {
      range.block_count = std::min(range.block_count, written.get_end_block() - range.first_block);
      return true;
    }
    range.block_count = written.first_block - range.first_block;
  }
  return false;
}

// A block that is still suspect has not changed since its page was written.
Task<Result<std::vector<BlockRange>>> list_current_blocks(ReplicaContext& context, KeptPage page) {
  const bool is_source = context.group.phase() == pb::GROUP_PHASE_SALVAGING;
  std::vector<BlockRange> ranges;
  for (BlockRange window = page.range; window.block_count > 0;) {
    // The group may have dropped an unsettled version of a source, and fenced its writer.
    RunBuffer unsettled{.covered_block_count = window.block_count};
    if (is_source)
      TWINBLOCK_CO_RETURN_IF_ERROR(co_await context.store.read(window, ReadMode::kUnsettled, unsettled));
    const BlockRange covered{window.segment, window.first_block, unsettled.covered_block_count};
    RunBuffer metadata;
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await context.store.read(covered, ReadMode::kMetadata, metadata));
    RunCursor unsettled_cursor(to_span(unsettled.runs));
    for (const BlockRun& run : metadata.runs) {
      if (get_page_tag(run) != page.tag) continue;
      for (uint32_t block = run.first_block; block < run.get_end_block();) {
        const BlockRun part = unsettled_cursor.get_run(block, run.get_end_block());
        BlockRange range = get_run_range(window.segment, part);
        if (!part.has_flag(kRunUnsettled) && !(is_source && has_unmirrored_write(context.group, range)))
          ranges.push_back(range);
        block = range.get_end_block();
      }
    }
    remove_prefix(window, metadata.covered_block_count);
  }
  co_return ranges;
}

}  // namespace

Task<Status> store_page_proofs(ReplicaContext& context) {
  if (!can_prove_pages(context)) co_return Status();
  // The store knows a damaged page only once it has read it.
  TWINBLOCK_CO_RETURN_IF_ERROR(co_await scan_metadata(context.agent.environment, context.store,
                                                      context.get_group_id(),
                                                      [](const SegmentId& /*segment*/, RunSpan /*runs*/) {}));
  for (const KeptPage& page : context.store.list_lost_pages(context.get_group_id())) {
    if (page.tag == 0) continue;
    const auto ranges = co_await list_current_blocks(context, page);
    if (!ranges.is_ok()) co_return ranges.get_status();
    if (ranges->empty()) continue;
    pb::VersionedRanges proofs;
    // The blocks that were marked in an earlier epoch keep their proofs.
    for (const pb::VersionedRange& proof : load_page_proofs(context.store, page)) {
      if (std::ranges::count(*ranges, get_block_range(context.get_group_id(), proof)) == 0)
        *proofs.add_ranges() = proof;
    }
    const Version mark_version = make_version(make_token(context.get_epoch(), 0), page.tag);
    for (const BlockRange& range : *ranges) {
      if (proofs.ranges_size() < kMaxProofCount)
        *proofs.add_ranges() = make_versioned_range(range, mark_version);
    }
    TWINBLOCK_CO_RETURN_IF_ERROR(
        co_await context.store.put_record(make_page_proof_key(page), proofs.SerializeAsString()));
  }
  co_return Status();
}

VersionedRangeList load_page_proofs(const BlockStore& store, const KeptPage& page) {
  const auto record = store.get_records().find(make_page_proof_key(page));
  pb::VersionedRanges proofs;
  if (record == store.get_records().end() || !proofs.ParseFromString(record->second)) return {};
  std::sort(proofs.mutable_ranges()->begin(), proofs.mutable_ranges()->end(),
            [](const auto& left, const auto& right) { return left.first_block() < right.first_block(); });
  return proofs.ranges();
}

Task<> erase_unused_page_proofs(BlockStore& store) {
  for (std::string key(kPageProofKeyPrefix);;) {
    const auto record = store.get_records().upper_bound(key);
    if (record == store.get_records().end() || !record->first.starts_with(kPageProofKeyPrefix)) co_return;
    key = record->first;
    uint32_t group_id = 0;
    std::from_chars(key.data() + kPageProofKeyPrefix.size(), key.data() + key.size(), group_id);
    if (std::ranges::count(store.list_lost_pages(GroupId{group_id}), key, make_page_proof_key) == 0)
      std::ignore = co_await store.put_record(key, std::nullopt);
  }
}

}  // namespace twinblock
