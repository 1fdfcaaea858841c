#pragma once

#include <vector>

#include "base/byte_range.h"

namespace twinblock {

// What a prefix of a range contains. Outside `data_ranges` it reads as zeros. Inside, it has data, is
// unreadable, or is being written, so it may have zeros too.
struct BlockStatus {
  std::vector<ByteRange> data_ranges;  // Ascending and not adjacent.
  uint64_t end_bytes = 0;              // Of the prefix, which is empty only if the range is.
};

}  // namespace twinblock
