// E6, R11. A write that has reached a replica before it left can be resent at any later time, and only the
// members then store it. If they are all restored from earlier images, that former replica has the only copy.
// So the group lists it until every writer has stated that it has no such write, and the metadata has the
// commits that the writer has seen. Until then, a merge without a proof waits for the former replica too.
#pragma once

#include "manager/outbox.h"

namespace twinblock::manager {

// Call before `next` becomes active.
void update_resend_sources(ClusterState& state, Group& group, const pb::GroupRecord& next);
// Call when the drive's replica is deleted.
void erase_resend_source(ClusterState& state, Group& group, const std::string& drive_uuid);
// The targets of the listed replicas that a merge would read, but cannot. Empty once the members have waited
// for kResendSourceTimeout: the loss of a target and a later power loss must need no operator.
std::set<std::string> poll_absent_resend_sources(ClusterState& state, Group& group);

class WriterPolls {
 public:
  WriterPolls(ClusterState& state, Outbox& outbox) : state_(state), outbox_(outbox) {}

  // Asks the writers of a serving group, and empties its list once all have answered.
  void poll_writers(Group& group);
  void handle_report(const Node& node, const pb::NodeReport& report);

 private:
  struct Poll {
    uint32_t last_epoch = 0;
    TimePoint next_time;
    std::set<SessionId> finished_nodes{};
    std::map<std::string, pb::ObservedCommit> observed_commits{};  // The highest of those nodes, by drive.
  };

  // Returns whether no query was needed.
  bool query_writers(const Group& group, const Poll& poll);

  ClusterState& state_;
  Outbox& outbox_;
  std::map<GroupId, Poll> polls_;
};

}  // namespace twinblock::manager
