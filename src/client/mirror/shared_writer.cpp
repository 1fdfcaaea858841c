// A write needs a token above that of every write that was sent before it began. A token round provides one.
// So does a range lock, without a round trip, if one replica confirms that the lock is still held: every
// competing write revokes the lock on all replicas before it is sent (L6, L7).
//
// If no replica holds the lock any more, the write is repeated after a token round. That would apply it twice
// if an earlier transmission had taken effect, so the replicas say whether they have received it (L8).
#include "client/mirror/shared_writer.h"

#include "base/simulation_hooks.h"

namespace twinblock {
namespace {

ReplicaMask select_replies(const ReplicaFanOut& fan_out, ReplicaMask mask, ReplyFlag flag) {
  for (ReplicaMask rest = mask; rest != 0; rest &= rest - 1) {
    const int index = std::countr_zero(rest);
    if ((fan_out.get_reply(index).flags & flag) == 0) mask &= ~to_mask(index);
  }
  return mask;
}

// L8, for a write that every replica has refused. Succeeds if the write must keep its version.
Status resolve_refused_write(const ReplicaFanOut& fan_out, const Membership& members) {
  if (select_replies(fan_out, members.all, kReplyVersionReceived) != 0 &&
      is_rule_enabled(ProtocolRule::kL8KeepVersion)) {
    mark_coverage("l8_keep_version");
    return {};
  }
  if (select_replies(fan_out, members.in_sync, kReplyVersionNeverHeld) != 0 ||
      !is_rule_enabled(ProtocolRule::kL8KeepVersion)) {
    mark_coverage("l8_new_token");
    return ErrorCode::kLockNotHeld;
  }
  mark_coverage("l8_error");
  return {
      ErrorCode::kIoError,
      "the outcome of the write is unknown: every replica restarted or was replaced, and another write has "
      "changed the block"};
}

}  // namespace

// With kRequestUnderRangeLock, fails with kLockNotHeld if the write has not taken effect and never will.
Task<Status> SharedWriter::send_write(const IoContext& io, const VersionedWrite& write, uint8_t flags,
                                      WriteLayer& layer) {
  for (;;) {
    if (!rollback_guard_.admits_io())
      TWINBLOCK_CO_RETURN_IF_ERROR(co_await rollback_guard_.verify_replicas(io));
    const EpochContext context(io, group_, layer.get_number());
    if (layer.is_below_prepared_layer()) [[unlikely]] {
      const Status status = co_await layer.confirm_layer(context);
      if (status.get_code() == ErrorCode::kStaleEpoch) continue;
      TWINBLOCK_CO_RETURN_IF_ERROR(status);
    }
    const ReplicaMask all = context.members.all;
    ReplicaFanOut fan_out(context, write.range);
    fan_out.get_header().flags |= flags;
    fan_out.set_payload(to_span(write.runs), write.data);
    fan_out.send_write(Opcode::kWrite);
    Status status = co_await fan_out;
    if (fan_out.has_sent_write()) layer.set_sent(true);
    if (status.is_ok() && fan_out.get_refused_mask() != 0) {
      mark_coverage("range_lock_revoked");
      writes_.remove_range_locks(write.range);
      if (fan_out.get_refused_mask() == all)
        TWINBLOCK_CO_RETURN_IF_ERROR(resolve_refused_write(fan_out, context.members));
      flags = 0;  // The token is as good as one from a round.
      continue;
    }
    if (status.is_ok() && flags == kRequestRangeLock &&
        select_replies(fan_out, all, kReplyRangeLock) == all) {
      const uint32_t first_segment_index =
          layer_view_.get_layers().move_to_layer(SegmentId{}, layer.get_number()).index;
      const std::lock_guard lock(writes_.mutex);
      writes_.range_locks.remove_locks_below(first_segment_index);
      writes_.range_locks.add_lock(write.range, write.runs.front().version.get_token(),
                                   io.get_access_generation());
    }
    if (status.is_ok()) status = co_await complete_write(context, fan_out, write, rollback_guard_);
    if (status.get_code() != ErrorCode::kStaleEpoch) co_return status;
    mark_coverage("client_write_crosses_epoch");
    if (!is_rule_enabled(ProtocolRule::kC2KeepVersion)) co_return ErrorCode::kLockNotHeld;
    flags &= ~kRequestRangeLock;
  }
}

bool SharedWriter::take_reserved_token(const IoContext& io, const BlockRange& range,
                                       std::optional<RangeLockCache::TokenUse>& use) {
  const std::lock_guard lock(writes_.mutex);
  if (writes_.range_locks.can_write(range, group_.get_membership().epoch, io.get_access_generation()))
    use.emplace(writes_.range_locks);
  return use.has_value();
}

Task<Status> SharedWriter::write_blocks(const IoContext& io, BlockRange range, ByteSpan data) {
  WriteLayer layer(layer_view_, range);
  VersionedWrite write(layer.get_range(), data);
  GuardedOptional<WriteOrder::Entry> order_entry(writes_.mutex);
  writes_.begin_shared_write(order_entry, range, group_.get_membership().epoch);
  Status status = ErrorCode::kLockNotHeld;
  if (GuardedOptional<RangeLockCache::TokenUse> use(writes_.mutex);
      !layer.is_below_prepared_layer() && take_reserved_token(io, write.range, use)) {
    mark_coverage("range_locked_write");
    write.set_version(make_range_locked_version(use->token, io.get_requester().attachment_id));
    status = co_await send_write(io, write, kRequestUnderRangeLock, layer);
  }
  while (status.get_code() == ErrorCode::kLockNotHeld || status.get_code() == ErrorCode::kStaleLayer) {
    if (status.get_code() == ErrorCode::kStaleLayer) {
      TWINBLOCK_CO_RETURN_IF_ERROR(layer.restart_write());
      write.range = layer.get_range();
    }
    layer.set_sent(false);
    const Result<TokenGrant> grant = co_await tokens_.acquire_token(io, write.range);
    status = grant.get_status();
    if (!grant.is_ok()) continue;
    layer.record_round(get_token_epoch(grant->token));
    // A superseded write is never sent, so no target would tell that a reservation has aborted it.
    if (io.get_access_generation() != io.get_requester().access_generation)
      co_return ErrorCode::kReservationConflict;
    if ((grant->reply_flags & kReplySuperseded) != 0) co_return Status();  // T7
    write.set_version(make_version(grant->token, grant->is_unique ? kOwnTokenMinor : 0));
    status = co_await send_write(io, write,
                                 (grant->reply_flags & kReplyRangeLock) != 0 ? kRequestRangeLock : 0, layer);
    const Membership& members = group_.get_membership();
    if ((grant->reply_flags & kReplyLeader) != 0 && members.is_serving)
      group_.get_replica(members.get_lock_owner()).connection->flush_settles();
  }
  co_return status;
}

}  // namespace twinblock
