// The requests of client nodes. Each is idempotent, because a node repeats it to the next leader.
#pragma once

#include "manager/state/cluster_state.h"
#include "manager/volumes/attachment_registry.h"
#include "manager/volumes/volume_reconciler.h"

namespace twinblock::manager {

// A request fails after this time, unless it sets another.
constexpr Duration kRequestTimeout = 25s;

class NodeService {
 public:
  NodeService(ClusterState& state, AttachmentRegistry& registry, VolumeReconciler& reconciler, Outbox& outbox)
      : state_(state), registry_(registry), reconciler_(reconciler), outbox_(outbox) {}

  Task<Result<pb::ControlMessage>> attach_volume(SessionId session_id, pb::AttachRequest request);
  Task<Result<pb::ControlMessage>> detach_volume(SessionId session_id, pb::DetachRequest request);
  Task<Result<pb::ControlMessage>> change_reservation(SessionId session_id, pb::ReservationRequest request);

 private:
  // Fails with kNotLeader if the session has ended, which makes the node repeat the request.
  Result<Node*> find_node(SessionId session_id);
  // Yields null if the attachment has been fenced.
  Result<Attachment*> find_own_attachment(SessionId session_id, uint64_t attachment_id);
  // Yields null while it is undecided whether a conflicting attachment is silent, unless `is_last_attempt`.
  Result<Attachment*> try_attach(SessionId session_id, const pb::AttachRequest& request,
                                 bool is_last_attempt);

  ClusterState& state_;
  AttachmentRegistry& registry_;
  VolumeReconciler& reconciler_;
  Outbox& outbox_;
};

}  // namespace twinblock::manager
