// M5. Drives that a forced recovery missed can return with higher epochs than those issued since.
#pragma once

#include "manager/metadata/recovery_evidence.h"

namespace twinblock::manager {

// Fails if the highest epoch of a group does not descend from a salvage after which the group has served.
Status check_for_diverged_groups(const ShardInventories& shards);

}  // namespace twinblock::manager
