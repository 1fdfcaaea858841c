#pragma once

#include <random>
#include <twinblock/twinblock.hpp>
#include <vector>

namespace twinblock {

using Bytes = std::vector<std::byte>;

constexpr uint64_t kVolumeSize = 64 << 20;
constexpr size_t kBlock = TWINBLOCK_BLOCK_SIZE;
constexpr size_t kSector = TWINBLOCK_SECTOR_SIZE;
constexpr twinblock_attach_options kShared{.mode = TWINBLOCK_MODE_SHARED};

inline Bytes make_random_bytes(std::mt19937_64& random, size_t size_bytes) {
  Bytes bytes(size_bytes);
  for (std::byte& value : bytes) value = static_cast<std::byte>(random());
  return bytes;
}

inline Bytes read_bytes(Volume& volume, uint64_t offset_bytes, size_t size_bytes) {
  Bytes bytes(size_bytes, std::byte{0xee});
  throw_if_error(volume.read(offset_bytes, bytes));
  return bytes;
}

inline twinblock_attach_request make_attach_request(twinblock_mode mode = TWINBLOCK_MODE_EXCLUSIVE) {
  return {.struct_size = sizeof(twinblock_attach_request), .volume_name = "data", .mode = mode};
}

}  // namespace twinblock
