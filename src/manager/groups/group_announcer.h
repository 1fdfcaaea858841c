// Tells the nodes about activated epochs, with one delta per node for a whole failover.
//
// The groups of a failed target activate in several rounds, because their shards confirm one after another. A
// delta to each of 1,200 nodes takes the leader about 30 ms, which would delay every later round. So the
// records wait until no epoch is pending (journal/decisions/failover-latency.md).
#pragma once

#include <vector>

#include "manager/outbox.h"
#include "manager/state/cluster_state.h"

namespace twinblock::manager {

class GroupAnnouncer {
 public:
  // The longest that a pending epoch delays the announcement of another group.
  static constexpr Duration kMaxDelay = 50ms;

  GroupAnnouncer(ClusterState& state, Outbox& outbox) : state_(state), outbox_(outbox) {}

  void record_proposal(const Group& group) { proposed_group_ids_.push_back(group.get_id()); }
  void record_activation(const Group& group);
  // Call after the groups of a round have been reconciled.
  void finish_round();

 private:
  void announce_groups();

  ClusterState& state_;
  Outbox& outbox_;
  std::vector<GroupId> proposed_group_ids_;  // Includes every group with a pending epoch.
  std::vector<GroupId> unannounced_group_ids_;
  Callback announcement_{[this] { announce_groups(); }};
  Timer timer_{announcement_};
};

}  // namespace twinblock::manager
