// The list of all targets that voters store, from which a metadata recovery learns what has not reported
// (M5).
#pragma once

#include <cstdint>
#include <string>

#include "manager/state/cluster_state.h"
#include "protocol/drive_checksum.h"

namespace twinblock::manager {

constexpr int kMaxUnprovenGroupCount = 1024;

pb::TargetList make_target_list(const ClusterState& state);

}  // namespace twinblock::manager
