// C5: an attachment needs the sources of the first merge that it has missed. The group record lists only the
// recent ones, so it retains those of the merges near the time at which a node has lost contact.
#pragma once

#include "manager/state/cluster_state.h"

namespace twinblock::manager {

// Precondition: record.recent_merge_sources is not empty.
void remove_oldest_merge_source(pb::GroupRecord& record);
// Marks the sources of `next` that absent attachments need, and releases the others.
void retain_merge_sources(const Group& group, pb::GroupRecord& next, TimePoint now);

}  // namespace twinblock::manager
