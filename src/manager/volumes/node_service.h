// The requests of client nodes. Each is idempotent, because a node repeats it to the next leader.
// client/control/attach_call.h explains why an attach that has failed has no later effect.
#pragma once

#include <boost/intrusive/set.hpp>

#include "manager/request_admission.h"
#include "manager/snapshots/cut_service.h"
#include "manager/state/cluster_state.h"
#include "manager/volumes/attachment_registry.h"
#include "manager/volumes/volume_reconciler.h"

namespace twinblock::manager {

// A request fails after this time, unless it sets another.
constexpr Duration kRequestTimeout = 25s;

class NodeService {
 public:
  NodeService(ClusterState& state, AttachmentRegistry& registry, VolumeReconciler& reconciler,
              CutService& cuts, Outbox& outbox)
      : state_(state), registry_(registry), reconciler_(reconciler), cuts_(cuts), outbox_(outbox) {}

  // Call it when `message` arrives, because the deadline of an attach counts from then.
  RequestClass classify_request(const Node& node, const pb::ControlMessage& message);
  Task<Result<pb::ControlMessage>> attach_volume(SessionId session_id, pb::AttachRequest request,
                                                 TimePoint deadline);
  Task<Result<pb::ControlMessage>> detach_volume(SessionId session_id, pb::DetachRequest request);
  Task<Result<pb::ControlMessage>> change_reservation(SessionId session_id, pb::ReservationRequest request,
                                                      std::optional<pb::LeaderTime> start_deadline);
  Task<Result<pb::ControlMessage>> list_attachments(SessionId session_id, pb::AttachmentQuery query);

 private:
  struct PendingAttach
      : boost::intrusive::set_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    PendingAttach(std::string owner, uint64_t key) : principal(std::move(owner)), idempotency_key(key) {}
    bool operator<(const PendingAttach& other) const {
      return std::tie(idempotency_key, principal) < std::tie(other.idempotency_key, other.principal);
    }

    std::string principal;
    uint64_t idempotency_key;
    bool is_cancelled = false;
  };
  // At most one of the first two is set.
  struct AttachAttempt {
    Attachment* attachment = nullptr;
    AttachmentId unconfirmed_id{};  // The highest that the request would preempt without having named it.
    bool has_preempted = false;
    bool is_receipt = false;  // See AttachRequest.node_contacts_replicas.

    bool is_decided() const { return attachment != nullptr || unconfirmed_id != AttachmentId{}; }
  };

  // Fails with kNotLeader if the session has ended, which makes the node repeat the request.
  Result<Node*> find_node(SessionId session_id);
  // Yields null if the attachment has been fenced.
  Result<Attachment*> find_own_attachment(SessionId session_id, uint64_t attachment_id);
  // The attachment that an earlier copy of `request` has created, or null.
  Attachment* find_attach_result(const Node& node, const pb::AttachRequest& request);
  pb::LeaderTime get_leader_time();
  bool has_preemption_expired(const pb::AttachRequest& request);
  // Undecided while a conflicting attachment may be silent, unless `is_last_attempt`.
  Result<AttachAttempt> try_attach(SessionId session_id, const pb::AttachRequest& request,
                                   bool is_last_attempt);
  Task<Status> wait_for_hold_attempt(SessionId session_id, const pb::AttachRequest& request,
                                     const PendingAttach& pending, TimePoint deadline);
  Task<Result<AttachAttempt>> decide_attach(SessionId session_id, const pb::AttachRequest& request,
                                            TimePoint deadline);
  Status cancel_attach(SessionId session_id, const pb::AttachRequest& request);
  Status execute_reservation_command(const Attachment& attachment, const PeerIdentity& peer,
                                     const pb::ReservationRequest& request);
  Task<> wait_for_access_confirmations(std::shared_ptr<Volume> volume, bool includes_preempted);

  ClusterState& state_;
  AttachmentRegistry& registry_;
  VolumeReconciler& reconciler_;
  CutService& cuts_;
  Outbox& outbox_;
  boost::intrusive::multiset<PendingAttach, boost::intrusive::constant_time_size<false>> pending_attaches_;
  uint64_t clock_id_ = 0;  // ClusterState::term_id is 0 at feature level 1.
};

}  // namespace twinblock::manager
