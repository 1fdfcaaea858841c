// A lost mark that replaces damaged data retains it in the version list, because the fault may be transient
// (R12). Such a mark stays retaining through settles and further marks. Its checksum shows
// that, is set only by the store, and is in no digest.
#pragma once

#include "protocol/block_run.h"

namespace twinblock {

constexpr uint32_t kRetainingMarkChecksum = 1;

inline bool is_retaining_mark(const BlockRun& run) {
  return run.has_flag(kRunLost) && run.checksum == kRetainingMarkChecksum;
}

}  // namespace twinblock
