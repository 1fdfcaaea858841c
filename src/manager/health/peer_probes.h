// Probes the links of targets that have reported each other as unreachable. A report names a pair, and only
// probes with further targets show which end can still supply a copy.
#pragma once

#include "manager/outbox.h"
#include "manager/state/cluster_state.h"

namespace twinblock::manager {

// Call every kLatencyWindow. Updates Target::connected_peers, and renews the block of a pair that is still
// cut.
void probe_disconnected_mirrors(ClusterState& state, Outbox& outbox);

}  // namespace twinblock::manager
