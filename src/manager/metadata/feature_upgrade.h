// Raises the feature level once no manager and no target runs release 1.0.0.
#pragma once

#include <optional>

#include "manager/state/cluster_state.h"

namespace twinblock::manager {

// Call when the first target of a cluster registers. Unless it runs release 1.0.0, the level is the highest.
void initialize_feature_level(ClusterState& state, const Shard& first_shard);
// Call periodically.
void raise_feature_level(ClusterState& state);
// Lists the guarantees that the cluster lacks at its level, and what keeps the level from rising.
std::optional<pb::Problem> find_upgrade_problem(const ClusterState& state);

}  // namespace twinblock::manager
