// `volume salvage --accept-unproven-blocks` (R12). Each group of the volume gets a serving epoch that names
// the volume. Its lock owner accepts the blocks and reports them, and the next epoch ends the acceptance.
#pragma once

#include "manager/command_log.h"
#include "manager/state/cluster_state.h"

namespace twinblock::manager {

// Fails while a target may be unable to accept blocks.
Status check_acceptance_support(const ClusterState& state);

// Adds the accepted ranges and their summary to `reply`.
Task<Status> accept_unproven_blocks(ClusterState& state, std::shared_ptr<Volume> volume,
                                    pb::StoredCommand command, pb::AdminReply& reply);

// Call before the command first suspends. A resumed command lists what it has accepted since these epochs.
void record_acceptance_start(const Volume& volume, CommandExecution execution);

}  // namespace twinblock::manager
