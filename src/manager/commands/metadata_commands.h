// The commands with which an operator supplies what the metadata and the targets cannot prove.
#pragma once

#include "manager/commands/leader_components.h"
#include "manager/target_set.h"

namespace twinblock::manager {

// The targets about which an operator makes a statement.
TargetSet build_target_set(const ClusterState& state);
// Whether targets that the metadata lacks may serve IO.
bool may_have_unknown_targets(const ClusterState& state);
std::string describe_unknown_target_remedy(const ClusterState& state);

Result<pb::AdminReply> bootstrap_cluster(const LeaderComponents& leader, CommandExecution execution);
Result<pb::AdminReply> confirm_drives(const LeaderComponents& leader, const pb::ConfirmDrives& request);
Result<pb::AdminReply> confirm_metadata(const LeaderComponents& leader, const pb::ConfirmMetadata& request);
Task<Result<pb::AdminReply>> recover_if_unverified(const LeaderComponents& leader,
                                                   const pb::AdminRequest& request);

}  // namespace twinblock::manager
