// Drives each group towards the record that plan_epoch() gives it (E1):
//
//   commit the epoch number -> install on every named replica -> commit as active -> publish
//
// Level-triggered: an event only records a fact and wakes the group, and reconcile() works out what is due.
// A pending epoch is abandoned as soon as one of its replicas is lost, and by every new leader.
#pragma once

#include "manager/groups/group_announcer.h"
#include "manager/groups/node_witnesses.h"
#include "manager/groups/placement.h"
#include "manager/groups/resend_sources.h"
#include "manager/groups/shard_announcer.h"
#include "manager/health/failure_detector.h"
#include "manager/outbox.h"
#include "manager/state/cluster_state.h"

namespace twinblock::manager {

class GroupReconciler {
 public:
  GroupReconciler(ClusterState& state, Placement& placement, FailureDetector& detector, Outbox& outbox)
      : state_(state), placement_(placement), detector_(detector), outbox_(outbox) {}

  void handle_update_result(const Shard& shard, const pb::TargetUpdateResult& result);
  void handle_heartbeat(const Shard& shard, const pb::ShardHeartbeat& heartbeat);
  void handle_node_registration(const Node& node, const pb::RegisterNode& registration) {
    node_witnesses_.handle_registration(node, registration);
  }
  void handle_node_report(const Node& node, const pb::NodeReport& report) {
    node_witnesses_.handle_report(node, report);
    writer_polls_.handle_report(node, report);
    shard_announcer_.handle_report(node, report);
  }
  void announce_empty_shards() { shard_announcer_.announce_empty_shards(); }
  void wake_due_groups();
  void reconcile_dirty_groups();

 private:
  // Calls `visit` for each assignment of the group on the shard.
  void visit_assignments(const Shard& shard, uint32_t group_id,
                         const std::function<void(Group&, ReplicaAssignment&)>& visit);

  void reconcile(Group& group);
  void start_confirmation_timer(const Group& group, ReplicaAssignment& assignment);
  void check_confirmation_timeouts(Group& group);
  bool should_wait_for_replicas(Group& group);
  bool should_delay_salvage(const Group& group);
  void update_plan(Group& group);
  void propose_epoch(Group& group, pb::GroupRecord record);
  // Returns whether every replica has confirmed.
  bool install_pending_epoch(Group& group);
  void activate_pending_epoch(Group& group);
  void publish_active_epoch(Group& group);
  void permit_copies(Group& group);
  void delete_former_replicas(Group& group);
  void update_health(Group& group);

  ClusterState& state_;
  Placement& placement_;
  FailureDetector& detector_;
  Outbox& outbox_;
  GroupAnnouncer announcer_{state_, outbox_};
  NodeWitnesses node_witnesses_{state_, outbox_};
  ShardAnnouncer shard_announcer_{state_, outbox_};
  WriterPolls writer_polls_{state_, outbox_};
};

}  // namespace twinblock::manager
