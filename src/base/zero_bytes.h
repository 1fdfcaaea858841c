#pragma once

#include <algorithm>
#include <cstring>

#include "base/bytes.h"

namespace twinblock {

// memcmp() is vectorized, unlike a loop that can end at any byte.
inline bool is_all_zero(ByteSpan bytes) {
  return bytes.empty() ||
         (bytes[0] == std::byte{} && std::memcmp(bytes.data(), bytes.data() + 1, bytes.size() - 1) == 0);
}

inline size_t count_leading_zero_bytes(ByteSpan bytes) {
  return std::ranges::find_if(bytes, [](std::byte byte) { return byte != std::byte{}; }) - bytes.begin();
}

}  // namespace twinblock
