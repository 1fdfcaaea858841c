// `volume salvage --restore-late-writes` and `--discard-late-writes`. See groups/late_writes.h.
#pragma once

#include "manager/state/cluster_state.h"
#include "protocol/admin.pb.h"

namespace twinblock::manager {

// Returns the message of the reply.
Task<Result<std::string>> decide_late_writes(ClusterState& state, std::shared_ptr<Volume> volume,
                                             pb::SalvageVolume request);

}  // namespace twinblock::manager
