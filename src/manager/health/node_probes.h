// Nodes stop contacting a target that has left their groups, and probes between targets say nothing about
// the nodes' network. So a few of the nodes that report a target keep probing it until it answers.
#pragma once

#include "manager/outbox.h"

namespace twinblock::manager {

// Call every kLatencyWindow.
void request_node_probes(ClusterState& state, Outbox& outbox);

}  // namespace twinblock::manager
