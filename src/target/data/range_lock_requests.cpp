// Probes, and the requests that issue tokens and grant, revoke and check range locks (T5, T7, L5 to L8).
#include <algorithm>

#include "base/simulation_hooks.h"
#include "target/data/request_handlers.h"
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

Status check_probed_lock(const RequestHeader& header, const LockTable& locks, VolumeTable& volumes) {
  if ((header.flags & kRequestTryLock) == 0) return {};
  const auto holder = locks.find_holder(header.range);
  if (!holder || holder->first == header.attachment_id) return {};
  const auto [attachment_id, duration] = *holder;
  const AttachmentEntry* attachment = volumes.find_attachment(attachment_id);
  return make_error(ErrorCode::kLockBusy, "attachment {} of {} has held the lock of the block for {} ms",
                    to_integer(attachment_id),
                    attachment != nullptr ? *attachment->principal : "a fenced node", duration / 1ms);
}

// Not charged, like a queued lock request: it must not block the messages that it waits for.
Task<> run_combined_write(AdmittedRequest request, ReplyHeader reply) {
  WriteCombiner::Request delayed_token(request.get_replica().get_locks().get_combiner(),
                                       request.get_header().range, reply.token);
  const Status status = co_await request.wait_and_readmit(delayed_token.wait_for_role());
  reply.flags = to_reply_flags(delayed_token.get_role());
  if (!status.is_ok()) co_return request.send_error(status);
  request.send_reply(reply);
}

// L8. The stored versions stand in for the record that a restart has erased.
Task<> refuse_range_locked_write(AdmittedRequest request, Version version) {
  const RequestHeader& header = request.get_header();
  const auto reservation = request.reserve_memory(header.range.block_count * sizeof(BlockRun));
  RunBuffer stored;
  Status status = co_await request.get_store().read(header.range, ReadMode::kMetadata, stored);
  status = request.check_store_result(status);
  if (!status.is_ok()) co_return request.send_error(status);

  const RangeLockTable& range_locks = request.get_replica().get_locks().get_range_locks();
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
  request.send_reply(reply);
}

}  // namespace

void execute_probe(AdmittedRequest& request, RequestPayload /*payload*/) {
  const RequestHeader& header = request.get_header();
  Replica& replica = request.get_replica();
  const Status status = check_probed_lock(header, replica.get_locks(), request.get_shard().volumes);
  if (!status.is_ok()) return request.send_error(status);
  if (kProbeRepairLacksSpace.is_set(header)) {
    replica.get_repair_delegates().record_no_space(header.range.segment.get_volume_id(),
                                                   request.get_connection().get_peer().principal);
  }
  ReplyHeader reply;
  if (has_block_range(header) && header.attachment_id != AttachmentId{}) {
    reply.range_lock_token = replica.get_locks().get_range_locks().revoke_for_probe(
        header.range, Token{to_integer(header.lock_id)});
  }
  request.send_reply(reply);
}

void execute_token_request(AdmittedRequest& request, RequestPayload /*payload*/) {
  const RequestHeader& header = request.get_header();
  Replica& replica = request.get_replica();
  if (!replica.is_lock_owner()) {
    return request.send_error({ErrorCode::kInvalidArgument, "only the lock owner issues tokens"});
  }
  LockTable& locks = replica.get_locks();
  RangeLockTable& range_locks = locks.get_range_locks();
  ReplyHeader reply;
  bool grants_lock = false;
  if (has_block_range(header)) {
    reply.range_lock_token = range_locks.revoke_for_token(header.range, header.attachment_id);
    grants_lock = request.has_flag(kRequestRangeLock) && range_locks.should_grant_lock(header.range) &&
                  can_hold_range_locks(request.get_shard(), header.attachment_id);
  }
  reply.covered_block_count = std::clamp(get_token_count(header), 1U, kMaxRoundSize);
  // The further tokens precede those of the range lock, whose writes follow the round.
  const uint64_t further_count = reply.covered_block_count - 1;
  std::optional<Token> token = locks.issue_tokens(further_count + (grants_lock ? kRangeLockTokenCount : 1));
  if (token) token = *token + further_count;
  if (locks.is_token_counter_low()) replica.start_reporting();
  if (!token) return request.send_error(ErrorCode::kNotReady);
  reply.token = *token;
  if (grants_lock) {
    range_locks.grant_lock(header.range, *token);
    reply.flags = kReplyRangeLock;
  } else if (has_block_range(header) && header.range.block_count == 1) {
    const WriteCombiner::Role role = locks.get_combiner().add_token(header.range, *token);
    if (role == WriteCombiner::Role::kWaiting)
      return request.get_connection().spawn_lock_task(run_combined_write(request, reply));
    reply.flags = to_reply_flags(role);
  }
  request.send_reply(reply);
}

bool check_range_lock(AdmittedRequest& request, Version version) {
  const RequestHeader& header = request.get_header();
  RangeLockTable& range_locks = request.get_replica().get_locks().get_range_locks();
  if (request.has_flag(kRequestRangeLock) &&
      (get_token_epoch(version.get_token()) != header.epoch ||
       !range_locks.install_lock(header.range, header.attachment_id, version.get_token()))) {
    request.clear_flag(kRequestRangeLock);
  }
  if (!request.has_flag(kRequestUnderRangeLock) || !is_rule_enabled(ProtocolRule::kL7) ||
      range_locks.is_lock_held(header.range, header.attachment_id, version.get_token())) {
    return true;
  }
  request.get_connection().spawn_task(refuse_range_locked_write(request, version));
  return false;
}

}  // namespace twinblock
