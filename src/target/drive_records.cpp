#include "target/drive_records.h"

#include <algorithm>

#include "base/bytes.h"
#include "protocol/admin.pb.h"

namespace twinblock {
namespace {

constexpr uint32_t kRecordFormatVersion = 1;
constexpr uint32_t kHasDamageFlag = 1;
constexpr std::string_view kReplicaPrefix = "replica/";
constexpr std::string_view kVolumePrefix = "volume/";

struct RecordHeader {
  uint32_t format_version = kRecordFormatVersion;
  uint32_t flags = 0;
  uint64_t metadata_revision = 0;
};

std::string encode_record(const RecordHeader& header, const google::protobuf::MessageLite& message) {
  return std::string(to_text(get_object_bytes(header))) + message.SerializeAsString();
}

Result<RecordHeader> decode_record(const std::string& value, google::protobuf::MessageLite& message) {
  if (value.size() < sizeof(RecordHeader)) return Status(ErrorCode::kDataLoss, "a drive record is truncated");
  const auto header = load_object<RecordHeader>(to_bytes(value));
  if (header.format_version != kRecordFormatVersion) {
    return make_error(ErrorCode::kUnsupportedVersion, "drive record version {} is not supported; expected {}",
                      header.format_version, kRecordFormatVersion);
  }
  if (!message.ParseFromString(value.substr(sizeof(RecordHeader)))) {
    return Status(ErrorCode::kDataLoss, "a drive record is malformed");
  }
  return header;
}

}  // namespace

std::string make_replica_key(GroupId group_id) {
  return fmt::format("{}{}", kReplicaPrefix, to_integer(group_id));
}

std::string make_volume_key(VolumeId volume_id) {
  return fmt::format("{}{}", kVolumePrefix, to_integer(volume_id));
}

std::string encode_replica(const StoredReplica& replica, uint64_t metadata_revision) {
  return encode_record(
      {.flags = replica.has_damage ? kHasDamageFlag : 0, .metadata_revision = metadata_revision},
      replica.report);
}

std::string encode_volume(const pb::VolumeState& descriptor, uint64_t metadata_revision) {
  return encode_record({.metadata_revision = metadata_revision}, descriptor);
}

std::string encode_revision(uint64_t metadata_revision) {
  return encode_record({.metadata_revision = metadata_revision}, pb::EmptyMessage());
}

Result<pb::VolumeState> decode_volume(const std::string& value) {
  pb::VolumeState descriptor;
  TWINBLOCK_RETURN_IF_ERROR(decode_record(value, descriptor).get_status());
  return descriptor;
}

Result<DriveRecords> decode_records(const std::map<std::string, std::string>& records) {
  DriveRecords result;
  for (const auto& [key, value] : records) {
    const bool is_replica = key.starts_with(kReplicaPrefix);
    pb::EmptyMessage empty_message;
    google::protobuf::MessageLite* message = key == kRevisionKey ? &empty_message : nullptr;
    if (is_replica) message = &result.replicas.emplace_back().report;
    if (key.starts_with(kVolumePrefix)) message = &result.volumes.emplace_back();
    if (message == nullptr) continue;
    const auto header = decode_record(value, *message);
    if (!header.is_ok()) return header.get_status();
    if (is_replica) result.replicas.back().has_damage = (header->flags & kHasDamageFlag) != 0;
    result.highest_metadata_revision = std::max(result.highest_metadata_revision, header->metadata_revision);
  }
  return result;
}

}  // namespace twinblock
