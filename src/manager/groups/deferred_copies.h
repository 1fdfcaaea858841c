// R6: the copies that wait for a target in a planned stop, or for the remaining shards of one that starts.
#pragma once

#include "manager/state/group.h"

namespace twinblock::manager {

// It is in a planned stop, has not failed, is not being drained, and its target has not restarted without it.
bool is_expected_back(const Drive& drive);
// One for each former in_sync replica on such a drive, unless the group's last complete copy may be the only
// holder of a write.
int count_deferred_copies(const Group& group);
// The same for the drives of a restarted target whose shard has yet to register.
int count_copies_awaiting_shards(const Group& group, TimePoint now);

}  // namespace twinblock::manager
