// F1. An attach needs no vote, so restored metadata can lack an attachment that only the replicas know.
#pragma once

#include <memory>

#include "manager/state/cluster_state.h"

namespace twinblock::manager {

// Waits until every replica of the volume has registered in this term without proving the metadata stale.
// Only then is its list of attachments complete. Fails with kUnavailable.
Task<Status> wait_for_complete_attachment_list(ClusterState& state, std::shared_ptr<Volume> volume,
                                               TimePoint deadline);
// The same for every volume that the node may attach.
Task<Status> wait_for_all_attachments_of_node(ClusterState& state, std::string node_name, TimePoint deadline);

}  // namespace twinblock::manager
