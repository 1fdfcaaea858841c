#pragma once

#include <cstddef>

namespace twinblock {

// Bounded per-thread free lists by size class, so that steady-state IO does not call malloc.
// Allocations of 4,096 bytes or more are aligned to 4,096. Any thread may free an allocation.
void* allocate_pooled(size_t size_bytes);
void free_pooled(void* pointer, size_t size_bytes);

}  // namespace twinblock
