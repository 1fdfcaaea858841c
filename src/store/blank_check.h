// Decides whether a format without an operator's statement may overwrite a drive. It reads a bounded part,
// which docs/operations/operations.md states, so it finds every store but not all scattered foreign data.
#pragma once

#include "io/drive.h"
#include "io/environment.h"

namespace twinblock {

// Whether `bytes`, read at `offset_bytes`, are zero except for what an interrupted format leaves.
// Overwrites those parts of `bytes`.
bool is_blank_range(MutableByteSpan bytes, uint64_t offset_bytes, uint32_t zone_size_bytes);

// Fails with kAlreadyExists, and names the offset, if an inspected range from `start_bytes` on has data.
// Writes nothing.
Task<Status> check_no_data(Drive& drive, uint64_t start_bytes);

// check_no_data() for the whole drive, and a proof that its superblocks do not just read as zeros.
Task<Status> check_blank(Environment& environment, Drive& drive);

}  // namespace twinblock
