// The sources and the destination of a salvage epoch.
#pragma once

#include "manager/groups/epoch_draft.h"

namespace twinblock::manager {

// Without a new request, an interrupted salvage waits for all of its sources. R10: a map repair keeps the
// other blocks of its destination, so it cannot continue on one that was rolled back.
bool can_continue_salvage(const EpochDraft& draft);
// R5
void plan_salvage(EpochDraft& draft);
// R9
void plan_automatic_salvage(EpochDraft& draft);

}  // namespace twinblock::manager
