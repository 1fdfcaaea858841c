#include "target/recovery/page_sources.h"

#include <algorithm>

#include "protocol/drive_checksum.h"

namespace twinblock {
namespace {

Task<Result<uint64_t>> fetch_page_digest(ReplicaContext& context, int source_index, BlockRange range) {
  uint64_t digest = 0;
  while (range.block_count > 0) {
    const auto metadata = co_await context.read_source(source_index, range, ReadMode::kMetadata);
    if (!metadata.is_ok()) co_return metadata.get_status();
    for (const BlockRun& run : metadata->runs) digest += hash_page_run(run);
    remove_prefix(range, metadata->covered_block_count);
  }
  co_return digest;
}

}  // namespace

Task<Result<std::vector<PageSource>>> find_page_sources(ReplicaContext& context, SegmentId segment,
                                                        RunSpan runs) {
  std::vector<PageSource> sources;
  std::optional<LostPage> previous_page;
  for (const BlockRun& run : runs) {
    const std::optional<LostPage> page = decode_lost_page(run);
    if (!page || page == std::exchange(previous_page, page)) continue;
    for (int index = 0; index < context.group.replicas_size(); ++index) {
      if (index == context.replica_index) continue;
      const Result<uint64_t> digest =
          co_await fetch_page_digest(context, index, {segment, page->first_block, page->block_count});
      if (!digest.is_ok()) co_return digest.get_status();
      if (*digest == page->digest) sources.push_back({*page, index});
    }
  }
  co_return sources;
}

bool has_current_pages(const ReplicaContext& context) {
  const uint32_t drive_checksum = compute_drive_checksum(context.get_own_replica().drive_uuid());
  if (std::ranges::count(context.group.outdated_page_drive_checksums(), drive_checksum) > 0) return false;
  return std::ranges::none_of(context.group.recent_merge_sources(), [&](const pb::MergeSource& source) {
    return source.drive_checksum() == drive_checksum && source.merge_epoch() < context.group.epoch() &&
           !source.has_current_pages();
  });
}

}  // namespace twinblock
