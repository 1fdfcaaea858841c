#pragma once

#include "manager/state/cluster_state.h"

namespace twinblock::manager {

constexpr int kMaxSnapshotCount = 32;  // Of one volume.

// S6: whether the volume may get another layer, and a snapshot unless `snapshot_name` is empty.
Status check_cut_allowed(const ClusterState& state, const Volume& volume, const std::string& snapshot_name);
Status check_node_supports_layers(const Volume& volume, const Node& node);
Status check_attached_nodes_support_layers(const Volume& volume);
// Fails with kNotFound for a deleted volume.
Status check_groups_serve(const Volume& volume);
// S9: the copies of an unrepaired volume may differ (F1).
Status check_repaired(const Volume& volume);

}  // namespace twinblock::manager
