#pragma once

#include <algorithm>
#include <optional>
#include <string_view>

#include "protocol/topology.pb.h"

namespace twinblock {

// Three copies, and two more while replicas move or are salvaged.
constexpr int kMaxReplicaCount = 5;
// Keeps a group within one metadata value. Beyond it, salvage cannot prove a former replica current.
constexpr int kMaxUnmirroredWriteCount = 4096;

inline bool is_in_sync(const pb::Replica& replica) { return replica.state() == pb::REPLICA_STATE_IN_SYNC; }

// E3: nothing is acknowledged on one copy.
inline bool is_writable(const pb::GroupRecord& group) { return group.replicas_size() >= 2; }

inline std::optional<int> find_lock_owner(const pb::GroupRecord& group) {
  for (int index = 0; index < group.replicas_size(); ++index) {
    if (is_in_sync(group.replicas(index))) return index;
  }
  return std::nullopt;
}

// Removes what only recovery agents and a metadata recovery read, which can take tens of KiB.
inline pb::GroupRecord make_client_record(pb::GroupRecord group) {
  group.clear_kept_versions();
  group.clear_source_histories();
  group.clear_unmirrored_writes();
  group.clear_mirrored_writes();
  group.clear_retained_segments();
  return group;
}

inline bool retains_volume(const pb::GroupRecord& group, uint64_t volume_id) {
  return std::ranges::count(group.retained_segments(), volume_id, &pb::VersionedRange::volume_id) > 0;
}

inline const pb::Replica* find_replica(const pb::GroupRecord& group, std::string_view drive_uuid) {
  for (const pb::Replica& replica : group.replicas()) {
    if (replica.drive_uuid() == drive_uuid) return &replica;
  }
  return nullptr;
}

}  // namespace twinblock
