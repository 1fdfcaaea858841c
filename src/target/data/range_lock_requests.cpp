// The requests that issue tokens and that grant, revoke and check range locks (T5, T7, L5 to L8).
#include <algorithm>

#include "base/simulation_hooks.h"
#include "target/data/data_connection.h"
#include "target/replica.h"

namespace twinblock {
namespace {

uint8_t to_reply_flags(WriteCombiner::Role role) {
  if (role == WriteCombiner::Role::kSuperseded) return kReplySuperseded;
  return role == WriteCombiner::Role::kLeader ? kReplyLeader : 0;
}

// L8 needs every replica to attribute the versions of a holder, and no other writer to displace them.
bool can_hold_range_locks(const ShardContext& shard, AttachmentId attachment_id) {
  return shard.volumes.list_attachments_with_tag(get_holder_tag(attachment_id)).size() <= 1;
}

}  // namespace

void DataConnection::handle_probe(const RequestHeader& header, Replica& replica) {
  ReplyHeader reply;
  if (has_block_range(header) && header.attachment_id != AttachmentId{}) {
    reply.range_lock_token = replica.get_locks().get_range_locks().revoke_for_probe(
        header.range, Token{to_integer(header.lock_id)});
  }
  send_reply(header, &replica, reply);
}

void DataConnection::handle_token_request(const RequestHeader& header, Replica& replica) {
  if (!replica.is_lock_owner()) {
    return send_error(header, &replica, {ErrorCode::kInvalidArgument, "only the lock owner issues tokens"});
  }
  LockTable& locks = replica.get_locks();
  RangeLockTable& range_locks = locks.get_range_locks();
  ReplyHeader reply;
  bool grants_lock = false;
  if (has_block_range(header)) {
    reply.range_lock_token = range_locks.revoke_for_token(header.range, header.attachment_id);
    grants_lock = (header.flags & kRequestRangeLock) != 0 && range_locks.should_grant_lock(header.range) &&
                  can_hold_range_locks(shard_, header.attachment_id);
  }
  reply.covered_block_count = std::clamp(header.digest_block_count, 1U, kMaxRoundSize);
  // The further tokens precede those of the range lock, whose writes follow the round.
  const uint64_t further_count = reply.covered_block_count - 1;
  std::optional<Token> token = locks.issue_tokens(further_count + (grants_lock ? kRangeLockTokenCount : 1));
  if (token) token = *token + further_count;
  if (locks.is_token_counter_low()) replica.start_reporting();
  if (!token) return send_error(header, &replica, ErrorCode::kNotReady);
  reply.token = *token;
  if (grants_lock) {
    range_locks.grant_lock(header.range, *token);
    reply.flags = kReplyRangeLock;
  } else if (has_block_range(header) && header.range.block_count == 1) {
    const WriteCombiner::Role role = locks.get_combiner().add_token(header.range, *token);
    if (role == WriteCombiner::Role::kWaiting)
      return lock_tasks_.spawn(run_combined_write(header, replica, reply));
    reply.flags = to_reply_flags(role);
  }
  send_reply(header, &replica, reply);
}

// Not charged, like a queued lock request: it must not block the messages that it waits for.
Task<> DataConnection::run_combined_write(RequestHeader header, Replica& replica, ReplyHeader reply) {
  WriteCombiner::Request request(replica.get_locks().get_combiner(), header.range, reply.token);
  reply.flags = to_reply_flags(co_await request.wait_for_role());
  const Status status = admit_request(shard_, peer_, header, &replica);
  if (!status.is_ok()) co_return send_error(header, &replica, status);
  send_reply(header, &replica, reply);
}

bool DataConnection::check_range_lock(DataRequest& request, Replica& replica) {
  RequestHeader& header = request.header;
  RangeLockTable& range_locks = replica.get_locks().get_range_locks();
  const Version version = request.runs.front().version;
  if ((header.flags & kRequestRangeLock) != 0 &&
      (get_token_epoch(version.get_token()) != header.epoch ||
       !range_locks.install_lock(header.range, header.attachment_id, version.get_token()))) {
    header.flags &= ~kRequestRangeLock;
  }
  if ((header.flags & kRequestUnderRangeLock) == 0 || !is_rule_enabled(ProtocolRule::kL7) ||
      range_locks.is_lock_held(header.range, header.attachment_id, version.get_token())) {
    return true;
  }
  tasks_.spawn(refuse_range_locked_write(header, replica, version));
  return false;
}

// L8. The stored versions stand in for the record that a restart has erased.
Task<> DataConnection::refuse_range_locked_write(RequestHeader header, Replica& replica, Version version) {
  const MemoryReservation reservation(*this, replica, header.range.block_count * sizeof(BlockRun));
  RunBuffer stored;
  Status status = co_await replica.get_drive().get_store().read(header.range, ReadMode::kMetadata, stored);
  status = check_store_result(header, replica, status);
  if (!status.is_ok()) co_return send_error(header, &replica, status);

  const RangeLockTable& range_locks = replica.get_locks().get_range_locks();
  const auto is_same_write = [&](const BlockRun& run) {
    return run.version.get_token() == version.get_token() && !run.has_flag(kRunSuspect);
  };
  const auto is_older = [&](const BlockRun& run) {
    return run.version < version && !run.has_flag(kRunSuspect);
  };
  ReplyHeader reply{.code = ErrorCode::kLockNotHeld};
  if (range_locks.has_received_version(header.attachment_id, version.get_token()) ||
      std::ranges::any_of(stored.runs, is_same_write)) {
    reply.flags = kReplyVersionReceived;
  } else if (range_locks.has_complete_record(header.attachment_id, version.get_token()) ||
             (stored.covered_block_count == header.range.block_count &&
              std::ranges::all_of(stored.runs, is_older))) {
    reply.flags = kReplyVersionNeverHeld;
  }
  send_reply(header, &replica, reply);
}

}  // namespace twinblock
