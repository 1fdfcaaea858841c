#pragma once

#include <cstdint>

namespace twinblock {

struct ByteRange {
  uint64_t offset_bytes = 0;
  uint64_t size_bytes = 0;

  uint64_t get_end() const { return offset_bytes + size_bytes; }
  bool contains(const ByteRange& other) const {
    return offset_bytes <= other.offset_bytes && other.get_end() <= get_end();
  }
  bool operator==(const ByteRange& other) const = default;
};

}  // namespace twinblock
