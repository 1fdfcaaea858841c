#include "store/log_sector.h"

#include "base/checksum.h"

namespace twinblock::store {
namespace {

void assign_zeros(Buffer& bytes, size_t size_bytes) {
  bytes.clear();
  bytes.reserve(kBlockSize);  // A smaller Buffer is not aligned.
  bytes.resize(size_bytes);
  std::ranges::fill(bytes, std::byte{});
}

}  // namespace

uint64_t get_record_offset(const Geometry& geometry, const LogPosition& position) {
  if (position.offset_bytes + get_record_size(geometry, 0) > geometry.zone_size_bytes)
    return geometry.get_zone_offset(position.next_zone);
  return geometry.get_zone_offset(position.zone) + position.offset_bytes;
}

// Never 0, so that a zeroed sector is invalid with every salt.
uint32_t LogSectorCodec::compute_checksum(uint64_t offset_bytes, ByteSpan bytes) const {
  const uint32_t seed = compute_crc32c(get_object_bytes(std::array{salt_, offset_bytes}));
  const uint32_t checksum =
      compute_crc32c(bytes.first(kSectorSize).subspan(sizeof(LogSectorHeader::checksum)), seed);
  return std::max(checksum, 1U);
}

void LogSectorCodec::set_checksums(uint64_t offset_bytes, MutableByteSpan sectors) const {
  for (; !sectors.empty(); sectors = sectors.subspan(kSectorSize), offset_bytes += kSectorSize)
    std::ranges::copy(get_object_bytes(compute_checksum(offset_bytes, sectors)), sectors.begin());
}

std::optional<LogSectorHeader> LogSectorCodec::decode_header(uint64_t offset_bytes, ByteSpan bytes) const {
  const auto header = load_object<LogSectorHeader>(bytes);
  return header.checksum == compute_checksum(offset_bytes, bytes) ? std::optional(header) : std::nullopt;
}

void LogSectorCodec::encode_stamps(uint64_t offset_bytes, size_t size_bytes, Buffer& bytes) const {
  assign_zeros(bytes, size_bytes);
  set_checksums(offset_bytes, bytes);
}

void LogSectorCodec::encode_record(uint64_t offset_bytes, LogSectorHeader header,
                                   std::span<const LogEntry> entries, Buffer& bytes) const {
  header.entry_count = entries.size();
  assign_zeros(bytes, get_record_size(geometry_, header));
  const uint64_t copy_size = bytes.size() / (header.has_copy != 0 ? 2 : 1);
  uint64_t salt = header.salt;
  for (uint64_t copy_offset = 0; copy_offset < bytes.size();
       copy_offset += copy_size, salt = get_copy_salt(salt)) {
    ByteSpan payload = std::as_bytes(entries);
    for (header.index = 0; header.index < copy_size / kSectorSize; ++header.index) {
      header.salt = header.index == 0 || !payload.empty() ? salt : 0;
      std::byte* const sector = bytes.data() + copy_offset + size_t{header.index} * kSectorSize;
      const size_t size_bytes = std::min<size_t>(payload.size(), kLogSectorPayloadSize);
      std::ranges::copy(payload.first(size_bytes), std::ranges::copy(get_object_bytes(header), sector).out);
      payload = payload.subspan(size_bytes);
    }
  }
  set_checksums(offset_bytes, bytes);
}

}  // namespace twinblock::store
