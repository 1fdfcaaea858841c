// The digests of ranges of one segment since its last change. In a merge, each replica needs them once for
// its own comparison and once for that of each mirror.
#pragma once

#include <boost/container/flat_map.hpp>

#include "store/run_hash.h"

namespace twinblock::store {

class DigestCache {
 public:
  // `sequence` is that of the last log record that has changed the segment. Returns null on a miss.
  const RangeDigest* find_digest(uint64_t sequence, const BlockRange& range) const {
    const auto entry = digests_.find({range.first_block, range.block_count});
    return sequence == sequence_ && entry != digests_.end() ? &entry->second : nullptr;
  }
  void insert_digest(uint64_t sequence, const BlockRange& range, const RangeDigest& digest) {
    if (std::exchange(sequence_, sequence) != sequence) digests_.clear();
    if (digests_.size() < kMaxDigestCount) digests_[{range.first_block, range.block_count}] = digest;
  }

 private:
  static constexpr size_t kMaxDigestCount = 512;  // Enough for one scan of a full segment.

  uint64_t sequence_ = 0;
  boost::container::flat_map<std::pair<uint32_t, uint32_t>, RangeDigest> digests_;
};

}  // namespace twinblock::store
