// F1. Replicas that are cut from each other cannot repair a volume, but a node that reaches them all can.
// Nothing is stored or awaited: each replica reports its repair when it finds its blocks settled.
#pragma once

#include "manager/outbox.h"

namespace twinblock::manager {

// Does nothing unless two replicas of the group are cut. Successive values of `attempt_index` select
// different nodes.
void delegate_repair(ClusterState& state, Outbox& outbox, const Volume& volume, const Group& group,
                     size_t attempt_index);
// Passes the ranges that a replica has added on to the node.
void forward_repair_delegation(ClusterState& state, Outbox& outbox, const Shard& shard,
                               const pb::RepairDelegation& delegation);

}  // namespace twinblock::manager
