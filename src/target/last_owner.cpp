#include "target/last_owner.h"

#include <algorithm>

#include "protocol/drive_checksum.h"
#include "protocol/group_record.h"
#include "target/drive_records.h"
#include "target/record_reader.h"

namespace twinblock {

LastOwner identify_last_owner(const std::map<std::string, std::string>& records,
                              const std::string& drive_uuid, const std::string& target_name,
                              uint32_t host_id) {
  const Result<DriveRecords> decoded_records = decode_records(records);
  const auto history_record = records.find(kHistoryKey);
  pb::IncarnationHistory history;
  if (!decoded_records.is_ok() || history_record == records.end() ||
      !history.ParseFromString(history_record->second) || history.starts().empty())
    return LastOwner::kOtherTarget;

  bool has_other_owner = false;
  for (const StoredReplica& stored : decoded_records->replicas) {
    const pb::Replica* replica = find_replica(stored.report.active_record(), drive_uuid);
    if (replica == nullptr) continue;
    if (replica->incarnation() == history.starts().rbegin()->incarnation())
      return replica->target_name() == target_name ? LastOwner::kThisTarget : LastOwner::kOtherTarget;
    has_other_owner |= replica->target_name() != target_name;
  }
  const pb::TargetList target_list = decode_target_list(records);
  const uint32_t drive_checksum = compute_drive_checksum(drive_uuid);
  for (const pb::ListedTarget& target : target_list.targets()) {
    has_other_owner |=
        target.name() != target_name && std::ranges::count(target.drive_checksums(), drive_checksum) > 0;
  }
  const bool is_same_host = history.host().has_value() && history.host().value() == host_id;
  return is_same_host && !has_other_owner ? LastOwner::kUnrecorded : LastOwner::kOtherTarget;
}

}  // namespace twinblock
