#include "frontend/export_write.h"

#include <bit>

#include "base/check.h"
#include "base/crc64.h"

namespace twinblock {
namespace {

ByteSpan get_zeros(size_t size_bytes) {
  TWINBLOCK_CHECK(size_bytes <= ExportWrite::kZeroChunkBytes);
  static const std::vector<std::byte> kZeros(ExportWrite::kZeroChunkBytes);
  return std::span(kZeros).first(size_bytes);
}

// Not CRC32C: that has one value for all blocks that end with their own CRC32C, as some of ext4's do.
uint32_t hash_bytes(ByteSpan bytes) { return static_cast<uint32_t>(compute_normal_crc64(bytes)); }

}  // namespace

uint32_t ExportWrite::compute_checksum(const ByteRange& part) const {
  if (data.empty()) return allocates_zeroes ? WriteRecord::kAllocatedZeroes : WriteRecord::kDiscardedZeroes;
  TWINBLOCK_CHECK(part.offset_bytes >= range.offset_bytes && part.get_end() <= range.get_end());
  const uint32_t data_checksum =
      hash_bytes(data.subspan(part.offset_bytes - range.offset_bytes, part.size_bytes));
  return expected.empty() ? data_checksum : data_checksum ^ std::rotl(hash_bytes(expected), 1);
}

ByteSpan ExportWrite::get_content(uint64_t position, size_t size_bytes) const {
  return data.empty() ? get_zeros(size_bytes) : data.subspan(position, size_bytes);
}

}  // namespace twinblock
