// The records from which a restarted target, and if necessary the manager, recovers its metadata. A value is
// a 16-byte header (format version, flags, metadata revision) and a Protocol Buffers message.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/status.h"
#include "protocol/target_control.pb.h"

namespace twinblock {

struct StoredReplica {
  pb::ReplicaReport report;
  // Damaged metadata has made blocks suspect, and they have been neither copied nor marked as lost since.
  bool has_damage = false;
};

struct DriveRecords {
  std::vector<StoredReplica> replicas;
  std::vector<pb::VolumeState> volumes;
  uint64_t highest_metadata_revision = 0;
};

// Its value is only the header.
constexpr std::string_view kRevisionKey = "metadata-revision";

std::string make_replica_key(GroupId group_id);
std::string make_volume_key(VolumeId volume_id);
std::string encode_replica(const StoredReplica& replica, uint64_t metadata_revision);
std::string encode_volume(const pb::VolumeState& descriptor, uint64_t metadata_revision);
std::string encode_revision(uint64_t metadata_revision);

// Ignores the keys of other modules.
Result<DriveRecords> decode_records(const std::map<std::string, std::string>& records);
Result<pb::VolumeState> decode_volume(const std::string& value);

}  // namespace twinblock
