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

// Takes the drives out of the list that their running target lacks and that no group needs, so that a
// recovery does not wait for them. One that returns is listed again before it serves, like a new drive.
void unlist_missing_drives(ClusterState& state);

// Puts the current descriptor of `volume` into the next list. Returns false if it does not fit.
bool try_list_descriptor(ClusterState& state, Volume& volume);

}  // namespace twinblock::manager
