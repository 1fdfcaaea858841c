// The one rule that a drain, a removal and a forced format follow. A group needs a drive while an epoch names
// it, while the group lacks a complete copy, because a salvage would merge its former replica (R5), and while
// that replica may repair an unreadable block (R8).
#pragma once

#include <vector>

#include "manager/state/group.h"

namespace twinblock::manager {

std::vector<const Group*> list_dependent_groups(const Drive& drive);
inline bool is_needed(const Drive* drive) { return !list_dependent_groups(*drive).empty(); }

}  // namespace twinblock::manager
