#include "store/disk_format.h"

#include "base/checksum.h"

namespace twinblock::store {
namespace {

uint32_t compute_superblock_checksum(Superblock superblock) {
  superblock.checksum = 0;
  const size_t size_bytes = superblock.format_version == kSingleCopyFormatVersion
                                ? offsetof(Superblock, torn_records)
                                : sizeof(superblock);
  return compute_crc32c(get_object_bytes(superblock).first(size_bytes));
}

bool is_power_of_two_between(uint32_t value, uint32_t minimum, uint32_t maximum) {
  return std::has_single_bit(value) && value >= minimum && value <= maximum;
}

bool has_valid_fields(const Superblock& superblock) {
  const Geometry& geometry = superblock.geometry;
  return is_power_of_two_between(geometry.zone_size_bytes, kMinZoneSize, kMaxZoneSize) &&
         is_power_of_two_between(geometry.write_unit_bytes, kSectorSize, kBlockSize) &&
         (geometry.has_single_unit_records == 0 || geometry.write_unit_bytes == kBlockSize) &&
         geometry.get_zone_offset(geometry.zone_count) <= kMaxDriveSize &&
         geometry.is_valid_zone(geometry.log_zone_count) && superblock.log_start.is_valid(geometry) &&
         superblock.drive_uuid.back() == 0 && superblock.cluster_id.back() == 0;
}

}  // namespace

bool Geometry::is_valid_block(Sector sector) const {
  const uint64_t offset_bytes = get_offset_bytes(sector);
  return to_integer(sector) < get_zone_offset(zone_count) / kSectorSize && offset_bytes >= zone_size_bytes &&
         (offset_bytes & (write_unit_bytes - 1)) == 0 &&
         (offset_bytes & (zone_size_bytes - 1)) + kBlockSize <= zone_size_bytes;
}

bool LogPosition::is_valid(const Geometry& geometry) const {
  return geometry.is_valid_zone(zone) && geometry.is_valid_zone(next_zone) && zone != next_zone &&
         record_sequence != 0 && offset_bytes <= geometry.zone_size_bytes &&
         offset_bytes % geometry.write_unit_bytes == 0;
}

bool MapEntry::is_valid(const Geometry& geometry) const {
  if (has_data()) return first_block < kMaxSegmentBlockCount && geometry.is_valid_block(get_sector());
  return payload != 0 && uint64_t{first_block} + payload <= kMaxSegmentBlockCount;
}

Buffer encode_superblock(Superblock superblock) {
  superblock.checksum = compute_superblock_checksum(superblock);
  Buffer bytes(kBlockSize);
  std::ranges::fill(bytes, std::byte{});
  std::ranges::copy(get_object_bytes(superblock), bytes.begin());
  return bytes;
}

Result<Superblock> decode_superblock(ByteSpan bytes) {
  auto superblock = load_object<Superblock>(bytes);
  if (superblock.magic != Superblock::kMagic) return Status(ErrorCode::kDataLoss, "no Twinblock superblock");
  const uint32_t version = superblock.format_version;
  if (version == 0 || (version > kFormatVersion && version != kTornBlocksFormatVersion)) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "disk format version {} is not supported (expected 1 to {})", version, kFormatVersion);
  }
  if (version == kSingleCopyFormatVersion) superblock.torn_records = {};
  if (superblock.checksum != compute_superblock_checksum(superblock) || !has_valid_fields(superblock)) {
    return Status(ErrorCode::kDataLoss, "the superblock is damaged");
  }
  return superblock;
}

uint32_t get_initial_checkpoint_checksum(uint64_t salt, uint64_t generation) {
  return compute_crc32c(get_object_bytes(generation), compute_crc32c(get_object_bytes(salt)));
}

uint32_t compute_checkpoint_checksum(ByteSpan page, uint32_t previous) {
  return compute_crc32c(page.subspan(sizeof(CheckpointPageHeader::checksum)), previous);
}

}  // namespace twinblock::store
