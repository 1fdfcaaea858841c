// R2: digests of the (version, checksum) lists of block ranges.
//
// A run [a, b) in state s adds H(s) * (P(b) - P(a)) modulo 2^64, where H and P are hash functions. The terms
// of adjacent runs in one state telescope, so the digest does not depend on how a store splits its runs, and
// a run of any length costs constant time. The unsettled flag and applied_epoch are not part of the state.
#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "base/status.h"
#include "io/task.h"
#include "store/block_store.h"

namespace twinblock {

// Accumulates the digests of the consecutive parts of `part_block_count` blocks of a range.
class DigestBuilder {
 public:
  DigestBuilder(const BlockRange& range, uint32_t part_block_count);

  // Precondition: the runs are inside the range.
  void add_runs(RunSpan runs);
  // Precondition: it is of a range that starts at `first_block`, and lies in one part.
  void add_digest(uint32_t first_block, const RangeDigest& digest);
  const std::vector<RangeDigest>& get_digests() const { return digests_; }

 private:
  uint32_t first_block_;
  uint32_t part_block_count_;
  std::vector<RangeDigest> digests_;
};

// Scans the metadata of `range`. Between slices it awaits `pause` with the number of runs of the last; an
// error from `pause` ends the scan.
Task<Result<std::vector<RangeDigest>>> compute_digests(BlockStore& store, BlockRange range,
                                                       uint32_t part_block_count,
                                                       std::function<Task<Status>(size_t)> pause);

}  // namespace twinblock
