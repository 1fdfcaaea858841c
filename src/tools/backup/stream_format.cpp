#include "tools/backup/stream_format.h"

#include "base/crc64.h"
#include "base/ids.h"
#include "protocol/labels.h"
#include "protocol/names.h"

namespace twinblock::backup {
namespace {

constexpr size_t kUuidBytes = 16;

Status validate_uuid(std::string_view field_name, const std::string& uuid) {
  if (uuid.size() == kUuidBytes) return {};
  return make_error(ErrorCode::kInvalidArgument, "{} has {} bytes; expected {}", field_name, uuid.size(),
                    kUuidBytes);
}

Status validate_snapshot(const pb::BackupHeader& header) {
  if (header.snapshot_name().empty() && header.snapshot_uuid().empty() && header.member_count() == 0 &&
      header.base_snapshot_uuid().empty())
    return {};
  TWINBLOCK_RETURN_IF_ERROR(validate_name("snapshot", header.snapshot_name()));
  TWINBLOCK_RETURN_IF_ERROR(validate_uuid("snapshot_uuid", header.snapshot_uuid()));
  if (header.member_count() == 0)
    return {ErrorCode::kInvalidArgument, "member_count is 0; expected at least 1"};
  if (header.base_snapshot_uuid().empty()) return {};
  return validate_uuid("base_snapshot_uuid", header.base_snapshot_uuid());
}

}  // namespace

// Not CRC32C: blocks that end with their own CRC32C, as those of many databases do, all have the same one.
uint64_t compute_payload_checksum(ByteSpan payload) { return compute_reflected_crc64(payload); }

uint64_t compute_preamble_checksum(const Preamble& preamble) {
  return compute_reflected_crc64(get_object_bytes(preamble).first(offsetof(Preamble, checksum)));
}

uint64_t compute_record_checksum(const RecordHeader& record, uint64_t record_index,
                                 uint64_t previous_checksum) {
  struct {
    uint64_t previous_checksum;
    uint64_t record_index;
    RecordHeader record;
  } input{previous_checksum, record_index, record};
  input.record.checksum = 0;
  return compute_reflected_crc64(get_object_bytes(input));
}

Status validate_header(const pb::BackupHeader& header) {
  TWINBLOCK_RETURN_IF_ERROR(validate_name("volume", header.volume_name()));
  TWINBLOCK_RETURN_IF_ERROR(validate_uuid("volume_uuid", header.volume_uuid()));
  if (header.size_bytes() == 0 || header.size_bytes() % kBlockSize != 0) {
    return make_error(ErrorCode::kInvalidArgument, "size_bytes is {}; expected a positive multiple of {}",
                      header.size_bytes(), kBlockSize);
  }
  if (!header.affinity().empty()) TWINBLOCK_RETURN_IF_ERROR(validate_name("affinity", header.affinity()));
  for (const std::string& name : header.allowed_nodes())
    TWINBLOCK_RETURN_IF_ERROR(validate_name("node", name));
  for (const std::string& label : header.labels()) TWINBLOCK_RETURN_IF_ERROR(validate_label(label));
  return validate_snapshot(header);
}

Status validate_range(uint64_t offset_bytes, uint64_t size_bytes, uint64_t previous_end_bytes,
                      uint64_t volume_bytes) {
  const auto make_range_error = [&](const std::string& predicate) {
    return make_error(ErrorCode::kInvalidArgument, "the range of {} bytes at offset {} {}", size_bytes,
                      offset_bytes, predicate);
  };
  if (size_bytes == 0 || (offset_bytes | size_bytes) % kBlockSize != 0)
    return make_range_error(fmt::format("is empty or not aligned to {} bytes", kBlockSize));
  if (offset_bytes < previous_end_bytes)
    return make_range_error(fmt::format("starts before {}, where the previous one ends", previous_end_bytes));
  if (size_bytes > volume_bytes || offset_bytes > volume_bytes - size_bytes)
    return make_range_error(fmt::format("exceeds the volume's {} bytes", volume_bytes));
  return {};
}

}  // namespace twinblock::backup
