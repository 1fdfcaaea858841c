// Sector content that names its write, and that is valid only at its own address.
#pragma once

#include "base/bytes.h"

namespace twinblock::history {

struct SectorAddress {
  uint64_t volume_id = 0;
  uint64_t sector_index = 0;
};

// Precondition of both functions: `sector` has 512 bytes.
void fill_sector(SectorAddress address, uint64_t write_id, MutableByteSpan sector);
// Returns the write id, kZeroValue or kCorruptValue.
uint64_t identify_sector(SectorAddress address, ByteSpan sector);

}  // namespace twinblock::history
