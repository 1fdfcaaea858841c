#include "target/recovery/range_digest.h"

#include <algorithm>

#include "base/check.h"
#include "store/run_hash.h"

namespace twinblock {

DigestBuilder::DigestBuilder(const BlockRange& range, uint32_t part_block_count)
    : first_block_(range.first_block),
      part_block_count_(std::min(part_block_count, range.block_count)),
      digests_((range.block_count - 1) / part_block_count_ + 1) {}

void DigestBuilder::add_runs(RunSpan runs) {
  for (const BlockRun& run : runs) {
    uint32_t block = run.first_block;
    for (uint32_t part = (block - first_block_) / part_block_count_; block < run.get_end_block(); ++part) {
      TWINBLOCK_CHECK(block >= first_block_ && part < digests_.size());
      const uint32_t end_block = std::min(run.get_end_block(), first_block_ + (part + 1) * part_block_count_);
      RangeDigest& digest = digests_[part];
      digest.hash += hash_run(run, block, end_block);
      digest.data_block_count += run.has_data() ? 1 : 0;
      ++digest.run_count;
      block = end_block;
    }
  }
}

void DigestBuilder::add_digest(uint32_t first_block, const RangeDigest& digest) {
  RangeDigest& sum = digests_.at((first_block - first_block_) / part_block_count_);
  sum.hash += digest.hash;
  sum.data_block_count += digest.data_block_count;
  sum.run_count += digest.run_count;
}

Task<Result<std::vector<RangeDigest>>> compute_digests(BlockStore& store, BlockRange range,
                                                       uint32_t part_block_count,
                                                       std::function<Task<Status>(size_t)> pause) {
  DigestBuilder builder(range, part_block_count);
  const uint32_t first_block = range.first_block;
  for (size_t run_count = 0; range.block_count > 0;) {
    if (run_count >= kMaxRunCount / 2)
      TWINBLOCK_CO_RETURN_IF_ERROR(co_await pause(std::exchange(run_count, 0)));
    BlockRange window = range;
    window.block_count =
        std::min(range.block_count, part_block_count - (range.first_block - first_block) % part_block_count);
    const Result<PageSummary> summary = co_await store.summarize_pages(window);
    if (!summary.is_ok()) co_return summary.get_status();
    window.block_count = summary->block_count;
    if (summary->digest) {
      builder.add_digest(window.first_block, *summary->digest);
      run_count += summary->digest->run_count;
    } else {
      RunBuffer metadata;
      TWINBLOCK_CO_RETURN_IF_ERROR(co_await store.read(window, ReadMode::kMetadata, metadata));
      builder.add_runs(to_span(metadata.runs));
      window.block_count = metadata.covered_block_count;
      run_count += metadata.runs.size();
    }
    range.first_block += window.block_count;
    range.block_count -= window.block_count;
  }
  co_return builder.get_digests();
}

}  // namespace twinblock
