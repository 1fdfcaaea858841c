// Collects the inputs of trust_decision.h from the cluster state.
#pragma once

#include "manager/groups/trust_decision.h"
#include "manager/state/cluster_state.h"

namespace twinblock::manager {

// The incarnation whose commits make a member current. Precondition: the active record names the assignment.
uint64_t get_serving_incarnation(const Group& group, const ReplicaAssignment& assignment);

CommitEvidence collect_commit_evidence(const ReplicaAssignment& assignment, uint64_t incarnation);
// Its replicas are those of group.assignments that the active record names, in the same order.
TrustEvidence collect_trust_evidence(const Group& group);

}  // namespace twinblock::manager
