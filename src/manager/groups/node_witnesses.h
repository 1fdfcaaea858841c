// E6. No power loss takes away a commit that a node has seen in a reply. So before rebooted replicas prove
// each other by a merge, the group asks its attached nodes. Their claims can only make it wait for a
// confirmation.
#pragma once

#include "manager/outbox.h"

namespace twinblock::manager {

// Asks for the commits that `node` has seen of each member.
void query_commits(Outbox& outbox, Node& node, const Group& group);

class NodeWitnesses {
 public:
  NodeWitnesses(ClusterState& state, Outbox& outbox) : state_(state), outbox_(outbox) {}

  // Returns whether `next` may be proposed now. Otherwise it asks the nodes, and wakes the group later.
  bool poll_nodes(const Group& group, const pb::GroupRecord& next);
  void handle_registration(const Node& node, const pb::RegisterNode& registration);
  void handle_report(const Node& node, const pb::NodeReport& report);

 private:
  struct Query {
    uint32_t epoch = 0;  // Of the planned merge.
    TimePoint deadline;
    std::set<SessionId> awaited_nodes;
  };

  std::vector<Node*> list_holders(const Volume& volume) const;
  void start_query(const Group& group, Query& query);

  ClusterState& state_;
  Outbox& outbox_;
  std::map<GroupId, Query> queries_;
  // The nodes that have registered an attachment which restored or recovered metadata lacks.
  std::map<VolumeId, std::set<SessionId>> unlisted_holders_;
};

}  // namespace twinblock::manager
