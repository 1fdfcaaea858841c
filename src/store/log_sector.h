// The log consists of sectors that each have a sequence and a checksum. A zone gets such sectors, its stamps,
// before the log reaches it. So a sector that a power loss has left unwritten is intact and older, and a
// damaged one is neither.
//
// Each copy of a record has its own write units. In a single-unit record of release 1.2.0 they share one, and
// the next record of that release, which follows in the same zone, repeats its entries.
#pragma once

#include "store/disk_format.h"

namespace twinblock::store {

// Equal in all sectors of a record, but for the checksum, the salt and the index.
struct LogSectorHeader {
  uint32_t checksum = 0;  // Of the drive's salt, the sector's offset and the rest of the sector.
  uint32_t next_zone = 0;
  uint64_t salt = 0;  // Tells the first copy, the second and a summary apart. 0 in stamps and padding.
  uint64_t record_sequence = 0;  // 0 in a stamp.
  uint64_t commit_sequence = 0;  // Counts only the records that change more than the settled flag.
  uint16_t entry_count = 0;
  uint8_t repeated_entry_count = 0;  // The last entries are those of the single-unit record before it.
  uint8_t is_single_unit = 0;
  uint16_t index = 0;  // In its copy.
  uint8_t has_copy = 0;
  uint8_t ends_zone = 0;
};
static_assert(sizeof(LogSectorHeader) == 40);

constexpr uint32_t kLogSectorPayloadSize = kSectorSize - sizeof(LogSectorHeader);
constexpr uint32_t kMaxSingleUnitEntryCount = kSectorsPerBlock / 2 * kLogSectorPayloadSize / sizeof(LogEntry);
static_assert(kMaxZoneSize / sizeof(LogEntry) <= UINT16_MAX);

constexpr uint64_t count_payload_sectors(uint64_t entry_count) {
  return std::max<uint64_t>(divide_rounding_up(entry_count * sizeof(LogEntry), kLogSectorPayloadSize), 1);
}

constexpr uint64_t get_copy_size(const Geometry& geometry, uint64_t entry_count) {
  return round_up(count_payload_sectors(entry_count) * kSectorSize, geometry.write_unit_bytes);
}

constexpr uint64_t get_record_size(const Geometry& geometry, uint64_t entry_count, bool has_copy = true) {
  return (has_copy ? 2 : 1) * get_copy_size(geometry, entry_count);
}

constexpr uint64_t get_record_size(const Geometry& geometry, const LogSectorHeader& header) {
  return header.is_single_unit != 0 ? kBlockSize
                                    : get_record_size(geometry, header.entry_count, header.has_copy != 0);
}

// The offset on the drive of the record at `position`. It starts the next zone if not even an empty record
// fits.
uint64_t get_record_offset(const Geometry& geometry, const LogPosition& position);

class LogSectorCodec {
 public:
  explicit LogSectorCodec(const Superblock& superblock)
      : geometry_(superblock.geometry), salt_(superblock.salt) {}

  // Each `offset_bytes` is the position on the drive. Both replace the content of `bytes`.
  void encode_record(uint64_t offset_bytes, LogSectorHeader header, std::span<const LogEntry> entries,
                     Buffer& bytes) const;
  void encode_stamps(uint64_t offset_bytes, size_t size_bytes, Buffer& bytes) const;
  void set_checksums(uint64_t offset_bytes, MutableByteSpan sectors) const;
  // Empty unless the first sector of `bytes` is intact.
  std::optional<LogSectorHeader> decode_header(uint64_t offset_bytes, ByteSpan bytes) const;

 private:
  uint32_t compute_checksum(uint64_t offset_bytes, ByteSpan bytes) const;

  const Geometry geometry_;
  const uint64_t salt_;
};

}  // namespace twinblock::store
