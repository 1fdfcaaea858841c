// M5. Drives that a forced recovery missed can return with higher epochs than those issued since.
#pragma once

#include "manager/metadata/recovery_evidence.h"

namespace twinblock::manager {

// Fails if a group has two records of which neither descends from the other.
// `allows_missing_targets` gives up the replicas that a recovery by an earlier release may have missed.
Status check_for_diverged_groups(const ShardInventories& shards,
                                 const std::vector<pb::StoredDrive>& old_drives, bool allows_missing_targets);

}  // namespace twinblock::manager
