#pragma once

#include <cstdint>

#include "base/bytes.h"

namespace twinblock {

// Standard CRC32C. Pass the checksum of the preceding bytes as `previous` to continue it.
uint32_t compute_crc32c(ByteSpan bytes, uint32_t previous = 0);

}  // namespace twinblock
