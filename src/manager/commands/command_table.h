// Each administrative command has one row, with its role, deduplication, quorum and handler.
#pragma once

#include "manager/commands/leader_components.h"

namespace twinblock::manager {

// Whether the request changes nothing.
bool is_query(const pb::AdminRequest& request);

// Checks, deduplicates and executes the request as its row says. The references must outlive the task.
Task<Result<pb::AdminReply>> run_command(const LeaderComponents& leader, const PeerIdentity& peer,
                                         const pb::AdminRequest& request);

}  // namespace twinblock::manager
