// R5. While a group lacks a copy, its drives store what each of its other drives proves in a salvage, so that
// a metadata recovery can restore it. Each claim still needs its proof (E6).
#pragma once

#include "manager/state/group.h"

namespace twinblock::manager {

// Call when `record` becomes active, after the assignments have been updated for it.
void add_source_histories(const Group& group, pb::GroupRecord& record);
// Copies them from the active record to the assignments.
void restore_source_histories(pb::StoredGroup& group);

}  // namespace twinblock::manager
