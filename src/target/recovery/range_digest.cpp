#include "target/recovery/range_digest.h"

#include <algorithm>

#include "base/check.h"
#include "base/random.h"

namespace twinblock {
namespace {

// The SplitMix64 step, which is a bijection. Part of the data protocol.
uint64_t mix_bits(uint64_t value) { return Random(value)(); }

// Odd, so that multiplication by it loses no information, except for "never written".
uint64_t hash_state(const BlockRun& run) {
  if (run.has_flag(kRunSuspect)) return mix_bits(kRunSuspect) | 1;
  const uint64_t kind = run.flags & (kRunZero | kRunLost | kRunDamaged);
  if (kind == kRunZero && run.version == Version{}) return 0;
  const uint64_t content = kind << 32 | (run.has_data() ? run.checksum : 0);
  return mix_bits(mix_bits(mix_bits(run.version.major) + run.version.minor) + content) | 1;
}

}  // namespace

DigestBuilder::DigestBuilder(const BlockRange& range, uint32_t part_block_count)
    : first_block_(range.first_block),
      part_block_count_(std::min(part_block_count, range.block_count)),
      digests_((range.block_count - 1) / part_block_count_ + 1) {}

void DigestBuilder::add_runs(RunSpan runs) {
  for (const BlockRun& run : runs) {
    const uint64_t state_hash = hash_state(run);
    uint32_t block = run.first_block;
    for (uint32_t part = (block - first_block_) / part_block_count_; block < run.get_end_block(); ++part) {
      TWINBLOCK_CHECK(block >= first_block_ && part < digests_.size());
      const uint32_t end_block = std::min(run.get_end_block(), first_block_ + (part + 1) * part_block_count_);
      RangeDigest& digest = digests_[part];
      digest.hash += state_hash * (mix_bits(end_block) - mix_bits(block));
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
