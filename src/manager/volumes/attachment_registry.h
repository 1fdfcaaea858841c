// The attachments of each volume, the node sessions that hold them, and the automatic fences of F2.
#pragma once

#include <map>
#include <set>
#include <string>

#include "manager/health/failure_detector.h"
#include "manager/outbox.h"
#include "manager/state/cluster_state.h"
#include "manager/volumes/volume_reconciler.h"
#include "protocol/fence_timeout.h"

namespace twinblock::manager {

constexpr Duration kAttachmentSilenceLimit = kDefaultFenceTimeout;  // F2

class AttachmentRegistry {
 public:
  AttachmentRegistry(ClusterState& state, FailureDetector& detector, VolumeReconciler& reconciler,
                     Outbox& outbox);

  Status register_node(SessionId id, const PeerIdentity& peer, const pb::RegisterNode& registration);
  void unregister_node(Node& node, bool is_closed_by_peer);

  Attachment& add_attachment(Volume& volume, Node& node, const pb::AttachRequest& request);
  void bind_attachment(Attachment& attachment, Node& node);
  // For an unbound attachment whose node has not learned its id. Silence then fences it in any mode.
  void mark_unclaimed(const Attachment& attachment);
  // Removes the attachment and starts its fence.
  void remove_attachment(Attachment& attachment, FenceKind kind = FenceKind::kDetach);
  // Removes it against the will of its node, and tells the node.
  void revoke_attachment(Attachment& attachment, std::string_view reason);

  // Whether `holder` has been silent for long enough that `requester` may replace it. It takes repeated
  // calls, because each may have to query the targets.
  bool poll_conflicting_holder(Attachment& holder, const Node& requester);
  // For the next second, the volume's readers are fenced after kAttachmentSilenceLimit.
  void request_reader_eviction(const Volume& volume);
  void handle_activity_report(Node& node, const pb::ActivityReport& report);
  void handle_node_report(Node& node, const pb::NodeReport& report);
  void handle_update_result(const Shard& shard, const pb::TargetUpdateResult& result);
  void handle_heartbeat(const Shard& shard, const pb::ShardHeartbeat& heartbeat);
  // Call about twice a second.
  void fence_silent_attachments();

 private:
  struct NodeAttachments {
    std::set<AttachmentId> ids;
    TimePoint last_poll_time;
  };
  struct MassSilence {
    size_t node_count = 0;
    TimePoint deadline;
  };

  // Whether neither the manager nor any target has heard from the attachment's node for `limit`.
  bool poll_silence(Attachment& attachment, Duration limit, Duration query_interval);
  // Records the access that the node knows. Returns false if that has revoked the attachment.
  bool confirm_access(Attachment& attachment, const pb::HeldAttachment& held);
  void reject_unknown_attachments(Node& node);
  void unbind_attachment(Attachment& attachment);
  void query_targets(Attachment& attachment);
  bool have_targets_answered(const Volume& volume, TimePoint query_time);
  void update_abandoned_attachments();
  void mark_unused_attachments();
  void check_mass_silence(size_t silent_count);

  ClusterState& state_;
  FailureDetector& detector_;
  VolumeReconciler& reconciler_;
  Outbox& outbox_;
  std::set<AttachmentId> unbound_attachments_;  // Those that silence can fence.
  std::set<AttachmentId> unclaimed_attachments_;
  // Unbound or silent since update_abandoned_attachments() last found their nodes alive.
  std::set<AttachmentId> unresponsive_attachments_;
  std::map<SessionId, TimePoint> answered_query_times_;  // By shard.
  std::map<std::string, NodeAttachments> attachments_by_node_name_;
  std::map<VolumeId, TimePoint> eviction_request_times_;
  // Skipped before the first attachment of a term. No drive knows of an attachment made while its replicas
  // were down, so a leader on an old backup would otherwise issue that id again. So would a second
  // history (metadata/history_id.h), whose targets would then admit the IO of a client of the first.
  // For the exclusive attachments that have no session and may be unused: when a replica last reported that.
  std::map<AttachmentId, TimePoint> unused_report_times_;
  uint64_t id_gap_ = 0;
  std::optional<MassSilence> mass_silence_;
};

// F2: the silence after which the attachment is fenced if it blocks others.
Duration get_silence_limit(const Attachment& attachment);
// Whether the node has the name and the credential under which the attachment was made.
bool is_owner(const Node& node, const Attachment& attachment);
bool is_node_allowed(const Volume& volume, const Node& node);
// Whether the node is among the last to have lost an attachment of the volume.
bool is_former_node(const Volume& volume, const std::string& node_name);

}  // namespace twinblock::manager
