#pragma once

#include <cstdint>

namespace twinblock {

// A fetch-and-add of a little-endian counter of 8 bytes, modulo 2^64.
struct Addition {
  uint64_t addend = 0;
  // The addend may be added more than once. That permits combining (L10), and a retry after an unknown
  // outcome.
  bool allows_gaps = false;
  uint64_t previous_value = 0;  // The result. Valid only after a success.
};

}  // namespace twinblock
