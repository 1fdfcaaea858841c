#include "manager/authorization.h"

#include "base/quoted_text.h"
#include "manager/commands/command_table.h"
#include "protocol/control_channel.h"

namespace twinblock::manager {
namespace {

Status check_permission(bool is_allowed, const PeerIdentity& peer, std::string_view operation) {
  if (is_allowed) return {};
  return make_error(ErrorCode::kPermissionDenied, "permission denied: credential {} may not {}",
                    format_principal(peer), operation);
}

}  // namespace

Status authorize_admin_request(const PeerIdentity& peer, const pb::AdminRequest& request) {
  const pb::ChangeTarget& change = request.change_target();
  const bool is_own_stop = peer.role == Role::kTarget && change.target_name() == peer.name &&
                           change.action() == pb::TARGET_ACTION_PREPARE_STOP &&
                           change.deferral_seconds() == 0 && change.additional_target_names().empty();
  const bool may_query = is_operator_role(peer.role) || peer.role == Role::kManager;
  const bool is_provisioning =
      peer.role == Role::kProvisioner && (request.has_create_volume() || request.has_update_volume());
  return check_permission(
      peer.role == Role::kAdministrator || is_own_stop || is_provisioning || (may_query && is_query(request)),
      peer, "administer the cluster");
}

Status authorize_message(const PeerIdentity& peer, const pb::ControlMessage& message) {
  const bool is_node = is_node_role(peer.role) || peer.role == Role::kAdministrator;
  switch (message.body_case()) {
    case pb::ControlMessage::kHello:
    case pb::ControlMessage::kPing:
    case pb::ControlMessage::kAdminRequest:
      return check_permission(peer.role != Role::kAnonymous, peer, "connect to a manager");
    case pb::ControlMessage::kRegisterShard:
    case pb::ControlMessage::kShardHeartbeat:
    case pb::ControlMessage::kTargetUpdateResult:
      return check_permission(peer.role == Role::kTarget, peer, "act as a target");
    case pb::ControlMessage::kRegisterNode: {
      const std::string& name = message.register_node().node_name();
      return check_permission(is_node && (peer.role == Role::kAdministrator || name == peer.name), peer,
                              fmt::format("act as node {}", quote_text(name.substr(0, 256))));
    }
    case pb::ControlMessage::kAttachRequest:
      // A read-only attachment conflicts with none, so it preempts nothing, and it changes no reservation.
      if (peer.role == Role::kReader)
        return check_permission(message.attach_request().mode() == pb::ATTACHMENT_MODE_READ_ONLY, peer,
                                "attach in another mode than read-only");
      [[fallthrough]];
    case pb::ControlMessage::kNodeReport:
    case pb::ControlMessage::kActivityReport:
    case pb::ControlMessage::kHoldReport:
    case pb::ControlMessage::kDetachRequest:
    case pb::ControlMessage::kReservationRequest:
    case pb::ControlMessage::kAttachmentQuery:
    case pb::ControlMessage::kNodeRecordRequest:
      return check_permission(is_node, peer, "act as a client node");
    default:
      return check_permission(false, peer,
                              fmt::format("send control message {}", static_cast<int>(message.body_case())));
  }
}

}  // namespace twinblock::manager
