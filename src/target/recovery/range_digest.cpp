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

Task<Result<std::vector<RangeDigest>>> compute_digests(BlockStore& store, BlockRange range,
                                                       uint32_t part_block_count,
                                                       std::function<Task<Status>(size_t)> pause) {
  DigestBuilder builder(range, part_block_count);
  while (true) {
    RunBuffer metadata;
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await store.read(range, ReadMode::kMetadata, metadata));
    builder.add_runs(to_span(metadata.runs));
    range.first_block += metadata.covered_block_count;
    range.block_count -= metadata.covered_block_count;
    if (range.block_count == 0) co_return builder.get_digests();
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await pause(metadata.runs.size()));
  }
}

}  // namespace twinblock
