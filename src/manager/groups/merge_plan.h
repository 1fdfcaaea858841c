// E4: the sources of a merge epoch, and what its record says about each.
#pragma once

#include "manager/groups/epoch_draft.h"

namespace twinblock::manager {

// A restarted replica may lack its last commits, which every other replica of the active epoch has.
void plan_merge(EpochDraft& draft, const std::vector<const ReplicaAssignment*>& in_sync_assignments);

}  // namespace twinblock::manager
