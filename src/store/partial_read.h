#pragma once

#include <vector>

#include "io/drive.h"

namespace twinblock::store {

// More unreadable space in one read is no longer a few bad sectors, and may be a transient fault of the
// drive.
constexpr size_t kMaxUnreadableBytes = 32 << 10;

// Reads what is readable of `data`, and fills the other sectors with zeros. Returns their offsets in `data`.
// Fails if they exceed kMaxUnreadableBytes, and the first sector of the drive is unreadable too.
Task<Result<std::vector<size_t>>> read_intact_sectors(Drive& drive, uint64_t offset_bytes,
                                                      MutableByteSpan data);

}  // namespace twinblock::store
