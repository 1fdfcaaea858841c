// The memory that the process has allocated with malloc.
#pragma once

#include <malloc.h>

namespace twinblock {

inline double get_heap_bytes() {
  const struct mallinfo2 usage = mallinfo2();
  return static_cast<double>(usage.uordblks + usage.hblkhd);
}

}  // namespace twinblock
