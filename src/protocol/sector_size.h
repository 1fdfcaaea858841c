// The logical block size of a volume's kernel devices and NVMe namespace.
#pragma once

#include "base/ids.h"
#include "base/status.h"

namespace twinblock {

// Linux splits a write only between sectors, so this size keeps each block atomic.
constexpr uint32_t kDefaultSectorSizeBytes = kBlockSize;

// In records and messages, 0 stands for 512: release 1.1.0 sends it for an explicit 512. So the sender of a
// request applies the default, and the manager does not.
constexpr uint32_t decode_sector_size(uint32_t field_value) {
  return field_value == 0 ? kSectorSize : field_value;
}

inline Status validate_sector_size(uint64_t size_bytes) {
  if (size_bytes == kSectorSize || size_bytes == kBlockSize) return {};
  return make_error(ErrorCode::kInvalidArgument, "sector size {} is invalid: it must be {} or {}", size_bytes,
                    kSectorSize, kBlockSize);
}

}  // namespace twinblock
