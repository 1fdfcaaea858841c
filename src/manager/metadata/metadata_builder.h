// Derives the manager's records from the inventories of all shards.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/random.h"
#include "io/metadata_store.h"
#include "manager/metadata/diverged_groups.h"
#include "protocol/volume_descriptor.h"

namespace twinblock::manager {

// The volume ids that each node reports.
using AttachedVolumes = std::map<SessionId, std::vector<uint64_t>>;

struct RecoveredMetadata {
  pb::StoredCluster cluster;
  std::vector<Mutation> mutations;  // Without the cluster record.
  std::set<std::string>
      missing_parts;  // Describes the drives that the records need and that have not reported.
  size_t volume_count = 0;
  std::vector<std::string> unproven_volume_names;  // A missing drive may have a newer record of these.
  std::vector<pb::StoredDrive> missed_sources;     // A salvage has to wait for these drives (R5).
  std::vector<std::string> forked_volume_names;    // Those in a group with an unused history.
  std::vector<std::string> mixed_volume_names;     // See mixed_volumes.h.
  std::vector<std::string> renames;                // Each is "OLD to NEW".
  int max_retained_segment_count = 0;              // Of one group.
  size_t retained_volume_count = 0;
};

// The mutations erase the records with `old_keys` that they do not write again.
RecoveredMetadata build_metadata(const ShardInventories& shards, const AttachedVolumes& attached_volumes,
                                 const RecoveryEvidence& evidence, const UnusedHistories& unused_histories,
                                 const pb::StoredCluster& cluster, const std::set<std::string>& old_keys,
                                 Random& random);

}  // namespace twinblock::manager
