#pragma once

#include <string>

#include "base/checksum.h"

namespace twinblock {

// Stands for a drive in records that list many.
inline uint32_t compute_drive_checksum(const std::string& drive_uuid) {
  return compute_crc32c(to_bytes(drive_uuid));
}

}  // namespace twinblock
