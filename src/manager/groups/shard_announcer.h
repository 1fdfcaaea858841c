// Has the nodes connect to a new or returning shard before an epoch names it. Otherwise all their handshakes
// would start with that epoch, and its writes would wait for them. No safety property depends on this.
#pragma once

#include <map>
#include <set>

#include "manager/outbox.h"
#include "manager/state/cluster_state.h"

namespace twinblock::manager {

class ShardAnnouncer {
 public:
  ShardAnnouncer(ClusterState& state, Outbox& outbox);

  // Whether `record` should wait for the connections to a shard that it adds. It then wakes the group again.
  bool should_delay_epoch(Group& group, const pb::GroupRecord& record);
  bool is_waiting(const Group& group) const;
  void handle_report(const Node& node, const pb::NodeReport& report);
  // Call about once a second. A failover cannot wait, so nodes stay connected to the shards without replicas.
  void announce_empty_shards();

 private:
  struct Announcement {
    SessionId last_node_id{};  // The nodes up to this one have been told.
    std::set<SessionId> awaited_node_ids;
    TimePoint deadline;
    std::set<GroupId> waiting_group_ids;
  };

  Announcement& announce_shard(const Shard& shard);
  bool is_complete(const Announcement& announcement) const;

  ClusterState& state_;
  Outbox& outbox_;
  size_t min_node_count_;
  std::map<SessionId, Announcement> announcements_;  // By shard.
};

}  // namespace twinblock::manager
