#pragma once

#include <algorithm>
#include <cstdint>

#include "base/check.h"

namespace twinblock::bench {

// The blocks of one volume that the load uses, as evenly spaced runs. A run is 16 chunks, usually 8 MiB, so
// that it covers every group of the volume (journal/decisions/full-size-benchmarks.md).
class WorkingSet {
 public:
  WorkingSet(uint64_t data_size_bytes, uint64_t volume_size_bytes, uint64_t block_size_bytes)
      : block_size_bytes_(block_size_bytes),
        block_count_(data_size_bytes / block_size_bytes),
        chunk_block_count_(std::max<uint64_t>(1, kChunkBytes / block_size_bytes)),
        run_block_count_(kRunChunkCount * chunk_block_count_) {
    TWINBLOCK_CHECK(block_count_ > 0 && data_size_bytes <= volume_size_bytes);
    const uint64_t run_count = (block_count_ + run_block_count_ - 1) / run_block_count_;
    const uint64_t run_size_bytes = run_block_count_ * block_size_bytes;
    run_stride_bytes_ =
        std::max<uint64_t>(1, volume_size_bytes / run_size_bytes / run_count) * run_size_bytes;
  }

  uint64_t get_block_count() const { return block_count_; }
  // The blocks of an aligned chunk are adjacent in the volume, so one request can cover them.
  uint64_t get_chunk_block_count() const { return chunk_block_count_; }
  uint64_t get_offset_bytes(uint64_t block) const {
    return block / run_block_count_ * run_stride_bytes_ + block % run_block_count_ * block_size_bytes_;
  }

 private:
  static constexpr uint64_t kChunkBytes = 512 << 10;
  static constexpr uint64_t kRunChunkCount = 16;

  uint64_t block_size_bytes_;
  uint64_t block_count_;
  uint64_t chunk_block_count_;
  uint64_t run_block_count_;
  uint64_t run_stride_bytes_ = 0;
};

}  // namespace twinblock::bench
