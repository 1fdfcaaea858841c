// M6. A recovery chooses a history for each group, but the content of a volume is consistent only if all its
// groups continue the same one. A group that has not forked has the writes of whichever side has served it.
#pragma once

#include "manager/metadata/diverged_groups.h"

namespace twinblock::manager {

ForkSides find_fork_sides(const pb::GroupRecord& chosen, const pb::GroupRecord& unused);
// True unless all groups that both histories of the volume use are proven to be on one side of one fork.
bool may_mix_histories(const pb::VolumeRecord& volume, const UnusedHistories& unused_histories);

}  // namespace twinblock::manager
