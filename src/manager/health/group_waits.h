#pragma once

#include <span>

#include "base/status.h"
#include "manager/state/group.h"

namespace twinblock::manager {

// Names the evidence for which `groups` wait, and the command that replaces it. Lists no volumes.
// Precondition: get_wait_cause() returns `cause` for each group, and that is not WAIT_CAUSE_NONE.
pb::Problem describe_wait(pb::WaitCause cause, std::span<const Group* const> groups);
// Fails with kBusy, the cause and the remedy unless may_salvage() holds for each group.
Status check_salvage(std::span<Group* const> groups);

}  // namespace twinblock::manager
