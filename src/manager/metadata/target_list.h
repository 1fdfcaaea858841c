// The list of all targets that voters store, from which a metadata recovery learns what has not reported
// (M5).
#pragma once

#include <cstdint>
#include <string>

#include "manager/state/cluster_state.h"

namespace twinblock::manager {

uint32_t compute_drive_checksum(const std::string& drive_uuid);
pb::TargetList make_target_list(const ClusterState& state);

}  // namespace twinblock::manager
