#pragma once

#include <vector>

#include "io/drive.h"

namespace twinblock::store {

// Reads what is readable of `data`, and fills the other sectors with zeros. Returns their offsets in `data`.
// Fails if there are so many that the whole drive has probably failed.
Task<Result<std::vector<size_t>>> read_intact_sectors(Drive& drive, uint64_t offset_bytes,
                                                      MutableByteSpan data);

}  // namespace twinblock::store
