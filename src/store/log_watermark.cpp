#include "store/log_watermark.h"

#include "base/checksum.h"

namespace twinblock::store {

Buffer encode_watermark(const Geometry& geometry, uint64_t salt, LogWatermark watermark) {
  Buffer bytes(kBlockSize);  // A smaller Buffer is not aligned.
  bytes.resize(geometry.write_unit_bytes);
  // Odd, so that a zeroed sector is invalid with every salt.
  const uint32_t checksum =
      compute_crc32c(get_object_bytes(watermark), compute_crc32c(get_object_bytes(salt))) | 1;
  std::byte* end = std::ranges::copy(get_object_bytes(watermark), bytes.begin()).out;
  end = std::ranges::copy(get_object_bytes(checksum), end).out;
  std::fill(end, bytes.end(), std::byte{});
  return bytes;
}

Task<std::optional<LogWatermark>> read_watermark(Drive& drive, const Superblock& superblock) {
  Buffer block(kBlockSize);
  const MutableByteSpan bytes = MutableByteSpan(block).first(superblock.geometry.write_unit_bytes);
  if (!superblock.has_watermark() || !(co_await drive.read_uncached(kWatermarkOffset, bytes)).is_ok())
    co_return std::nullopt;
  const auto watermark = load_object<LogWatermark>(bytes);
  if (!std::ranges::equal(bytes, encode_watermark(superblock.geometry, superblock.salt, watermark)))
    co_return std::nullopt;
  co_return watermark;
}

}  // namespace twinblock::store
