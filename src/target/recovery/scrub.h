#pragma once

#include <functional>

#include "target/recovery/replica_context.h"

namespace twinblock {

// R4: reads all data of one drive once in each `period`, without end, and passes the runs of each read that
// found damage to `report_damage`. The position is stored on the drive, so restarts do not starve its end.
Task<> scrub_drive(RecoveryAgent& agent, BlockStore& store, RecoveryThrottle& throttle, Duration period,
                   std::function<std::vector<GroupId>()> list_serving_groups,
                   std::function<void(const SegmentId&, RunSpan)> report_damage);

}  // namespace twinblock
