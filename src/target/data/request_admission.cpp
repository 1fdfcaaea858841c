#include "target/data/request_admission.h"

#include <algorithm>

#include "base/simulation_hooks.h"
#include "protocol/versioned_range.h"
#include "target/data/opcode_table.h"
#include "target/recovery/version_namespaces.h"
#include "target/replica.h"
#include "target/target_drive.h"

namespace twinblock {
namespace {

Access get_required_access(const RequestHeader& header) {
  // The read before an exclusive partial write is a step of that write.
  if (header.opcode == Opcode::kRead && (header.flags & kRequestCountsAsGrant) != 0) return Access::kWrite;
  return get_opcode_entry(header.opcode).access;
}

Status check_epoch(const RequestHeader& header, const Replica* replica) {
  if (replica == nullptr) return ErrorCode::kNotReady;
  if (replica->is_serving(header.epoch)) return {};
  if (!is_rule_enabled(ProtocolRule::kEpochCheck) && replica->is_serving()) return {};
  const Epoch active_epoch{replica->get_active_record().epoch()};
  const bool is_stale =
      header.epoch < replica->get_installed_epoch() || (!replica->is_member() && header.epoch < active_epoch);
  return is_stale ? ErrorCode::kStaleEpoch : ErrorCode::kNotReady;
}

Status check_range(const RequestHeader& header, VolumeTable& volumes) {
  // A settle changes only blocks that exist.
  if (!has_block_range(header) || header.opcode == Opcode::kSettle) return {};
  const BlockRange& range = header.range;
  if (range.get_end_block() <= volumes.get_block_count(range.segment)) return {};
  // S3. A cleanup needs no segment, and frees what the replica still holds for the sender.
  if (volumes.is_in_removed_layer(range.segment))
    return get_required_access(header) == Access::kNone ? ErrorCode::kOk : ErrorCode::kStaleLayer;
  return make_error(ErrorCode::kOutOfRange, "volume {} has no blocks [{}, {}) in segment {} of group {}",
                    to_integer(range.segment.get_volume_id()), range.first_block, range.get_end_block(),
                    range.segment.index, to_integer(range.segment.group_id));
}

// Attachment id 0: the agents of the group's own targets, their delegates (F1), and administrators, who may
// only read.
Status admit_agent(ShardContext& shard, const DataPeer& peer, const RequestHeader& header,
                   const Replica& replica) {
  const Opcode opcode = header.opcode;
  const AgentUse use = get_opcode_entry(opcode).agent_use;
  const bool is_read =
      use == AgentUse::kRepairOrVerification && get_required_access(header) != Access::kWrite;
  const bool is_repair = is_read || use == AgentUse::kRepair;
  bool is_allowed = false;
  if (peer.identity.role == Role::kTarget) {
    const auto& members = replica.get_active_record().replicas();
    is_allowed = is_repair &&
                 std::ranges::find(members, peer.identity.name, &pb::Replica::target_name) != members.end();
  } else if (replica.get_repair_delegates().is_delegate(header.range.segment.get_volume_id(),
                                                        peer.principal)) {
    is_allowed = is_repair;
  } else if (peer.identity.role == Role::kAdministrator) {
    if (!replica.admits_clients()) return ErrorCode::kNotReady;
    is_allowed = is_read;
  }
  const SegmentId& segment = header.range.segment;
  if (!is_allowed) {
    return make_error(ErrorCode::kPermissionDenied,
                      "{} may not send opcode {} to group {} without an attachment", peer.principal,
                      to_integer(opcode), to_integer(segment.group_id));
  }
  if (opcode == Opcode::kProbe) return {};
  const uint32_t retained_block_count = get_retained_block_count(replica.get_active_record(), segment);
  if (peer.identity.role == Role::kTarget && retained_block_count > 0 &&
      header.range.get_end_block() <= retained_block_count)
    return {};
  if (shard.volumes.find_volume(segment.get_volume_id()) != nullptr)
    return check_range(header, shard.volumes);
  if (!shard.volumes.is_deleted(segment.get_volume_id())) return ErrorCode::kNotReady;
  return make_error(ErrorCode::kNotFound, "volume {} has been deleted", to_integer(segment.get_volume_id()));
}

// Only the agents that may access the same blocks of the volume use its version namespaces (R12).
Status admit_version_namespace_request(ShardContext& shard, const DataPeer& peer, RequestHeader header,
                                       const Replica* replica) {
  const bool is_read = header.opcode == Opcode::kRead && header.read_mode <= ReadMode::kMetadata;
  const bool is_write = header.opcode == Opcode::kRepairWrite &&
                        get_version_namespace(header.range.segment.namespace_id).is_stored();
  if (peer.identity.role != Role::kTarget || header.attachment_id != AttachmentId{} ||
      !(is_read || is_write)) {
    return make_error(ErrorCode::kPermissionDenied, "{} may not send opcode {} to namespace {:#x}",
                      peer.principal, to_integer(header.opcode),
                      to_integer(header.range.segment.namespace_id));
  }
  header.range = to_volume_namespace(header.range);
  return admit_request(shard, peer, header, replica);
}

Status refuse_unknown_attachment(const ShardContext& shard, const RequestHeader& header) {
  const VolumeId volume_id = header.range.segment.get_volume_id();
  const VolumeEntry* volume = shard.volumes.find_volume(volume_id);
  const bool is_fenced = volume == nullptr
                             ? shard.volumes.is_deleted(volume_id)
                             : to_integer(header.attachment_id) <= volume->descriptor.last_attachment_id();
  if (!is_fenced) return ErrorCode::kNotReady;
  mark_coverage("fenced_request_refused");
  return make_error(ErrorCode::kFenced, "attachment {} of volume {} is fenced",
                    to_integer(header.attachment_id), to_integer(volume_id));
}

Status check_access(const RequestHeader& header, const AttachmentEntry& attachment) {
  const Access access = get_required_access(header);
  if (attachment.is_read_only && (access == Access::kWrite || header.opcode == Opcode::kSettle)) {
    return make_error(ErrorCode::kReadOnly, "attachment {} is read-only", to_integer(header.attachment_id));
  }
  if (access == Access::kNone) return {};
  // The client has seen a reservation change that is still on its way to this target.
  if (header.access_generation > attachment.access_generation) return ErrorCode::kNotReady;
  if (!is_rule_enabled(ProtocolRule::kReservationCheck)) return {};
  const bool is_allowed = access == Access::kRead ? attachment.can_read
                                                  : attachment.can_write && header.access_generation ==
                                                                                attachment.access_generation;
  return is_allowed ? ErrorCode::kOk : ErrorCode::kReservationConflict;
}

Status admit_attachment(ShardContext& shard, const DataPeer& peer, const RequestHeader& header,
                        const Replica& replica) {
  AttachmentEntry* attachment = shard.volumes.find_attachment(header.attachment_id);
  if (attachment == nullptr) {
    const Status refusal = refuse_unknown_attachment(shard, header);
    const bool is_ignored =
        !is_rule_enabled(ProtocolRule::kFenceCheck) && refusal.get_code() == ErrorCode::kFenced;
    return is_ignored ? Status() : refusal;
  }
  const bool is_known_connection = attachment->connection_id == peer.connection_id;
  if ((!is_known_connection && *attachment->principal != peer.principal) ||
      attachment->volume_id != header.range.segment.get_volume_id()) {
    return make_error(ErrorCode::kPermissionDenied, "{} does not hold attachment {} of volume {}",
                      peer.principal, to_integer(header.attachment_id),
                      to_integer(header.range.segment.get_volume_id()));
  }
  attachment->connection_id = peer.connection_id;
  TWINBLOCK_RETURN_IF_ERROR(check_access(header, *attachment));
  const bool is_client_write = header.opcode == Opcode::kWrite || header.opcode == Opcode::kLockedWrite;
  if (!replica.admits_clients() || (is_client_write && !replica.admits_client_writes()))
    return ErrorCode::kNotReady;
  if (const uint32_t max_count = get_max_attach_count(header);
      max_count != 0 && shard.volumes.find_volume(attachment->volume_id)->attach_count > max_count)
      [[unlikely]]
    return make_error(ErrorCode::kMiscompare,
                      "a node has attached the volume since the check of this resend");
  if (attachment->is_layered || get_live_layer(header) != LayerNumber{0}) [[unlikely]] {
    LayerAdmission& layers = shard.volumes.get_layer_admission(attachment->volume_id);
    TWINBLOCK_RETURN_IF_ERROR(
        layers.admit_request(header, attachment->can_write, replica.get_drive().get_store()));
  }
  return check_range(header, shard.volumes);
}

}  // namespace

Status admit_request(ShardContext& shard, const DataPeer& peer, const RequestHeader& header,
                     const Replica* replica) {
  if (is_version_namespace(header.range.segment.namespace_id)) [[unlikely]]
    return admit_version_namespace_request(shard, peer, header, replica);
  TWINBLOCK_RETURN_IF_ERROR(check_epoch(header, replica));
  TWINBLOCK_RETURN_IF_ERROR(header.attachment_id == AttachmentId{}
                                ? admit_agent(shard, peer, header, *replica)
                                : admit_attachment(shard, peer, header, *replica));
  // Requests must not pile up behind a hung drive.
  const bool is_usable = replica->get_drive().is_healthy() || get_required_access(header) == Access::kNone;
  return is_usable ? ErrorCode::kOk : ErrorCode::kNotReady;
}

}  // namespace twinblock
