// R9: has the successor of an evicted replica copy that replica's unsettled blocks first.
//
//   query the evicted replica -> pass its unsettled ranges to the successor -> note the confirmation
//
// The result is valid for one epoch, and is not stored: a new leader repeats the exchange.
#pragma once

#include "manager/outbox.h"
#include "manager/state/cluster_state.h"

namespace twinblock::manager {

// Precondition: the active epoch has been published.
void request_handover(ClusterState& state, Outbox& outbox, Group& group);
void handle_handover_results(ClusterState& state, Outbox& outbox, const Shard& shard,
                             const pb::TargetUpdateResult& result);

}  // namespace twinblock::manager
