#pragma once

#include "frontend/resend/write_table.h"

namespace twinblock {

// One range of an ExportRequest that changes data.
struct ExportWrite {
  static constexpr size_t kZeroChunkBytes = 1 << 20;

  WriteRecord::Kind kind;
  ByteRange range;
  ByteSpan data;
  ByteSpan expected;
  bool allocates_zeroes = false;
  uint32_t checksum = 0;          // Of `range`.
  uint32_t max_attach_count = 0;  // See WriteOptions.

  // Precondition: `range` contains `part`.
  uint32_t compute_checksum(const ByteRange& part) const;
  // `position` is relative to `range`. Precondition: size_bytes <= kZeroChunkBytes.
  ByteSpan get_content(uint64_t position, size_t size_bytes) const;
};

}  // namespace twinblock
