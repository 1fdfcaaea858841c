// Raises the feature level once every manager and target runs this release.
#pragma once

#include <optional>

#include "manager/state/cluster_state.h"

namespace twinblock::manager {

// Call before the first commit of a new cluster. It starts at the highest level unless a target is outdated.
void initialize_feature_level(ClusterState& state);
// Call periodically.
void raise_feature_level(ClusterState& state);
// Names the processes that keep the level from rising.
std::optional<pb::Problem> find_upgrade_problem(const ClusterState& state);

}  // namespace twinblock::manager
