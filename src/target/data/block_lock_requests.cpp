// The requests that take and release the lock of one block (L1).
#include "base/simulation_hooks.h"
#include "target/data/request_handlers.h"
#include "target/replica.h"

namespace twinblock {
namespace {

constexpr size_t kMaxDeferredLockCount = LockTable::kMaxLockCount;  // For each connection.

void send_combined_reply(const AdmittedRequest& request, const CombinedAddition& addition) {
  const BlockRun run{.first_block = request.get_header().range.first_block,
                     .block_count = 1,
                     .version = addition.version,
                     .flags = kRunZero};
  request.send_reply({.flags = kReplyAdditionCombined, .range_lock_token = Token{addition.previous_value}},
                     {&run, 1});
}

// A queued request is not charged, or it could block the unlock that it waits for; the lock table bounds it.
Task<> run_lock(AdmittedRequest request) {
  const RequestHeader& header = request.get_header();
  Replica& replica = request.get_replica();
  LockTable& locks = replica.get_locks();
  const TimePoint arrival_time = request.get_connection().get_peer().last_request_time;
  while (const auto deferral_end = locks.get_retried_writes().find_deferral_end(header.range, arrival_time)) {
    size_t& deferred_lock_count = request.get_connection().get_deferred_lock_count();
    if (deferred_lock_count == kMaxDeferredLockCount) break;
    mark_coverage("t6_lock_deferred");
    ++deferred_lock_count;
    const Status status =
        co_await request.wait_and_readmit(locks.get_retried_writes().wait_for_removal(*deferral_end));
    --deferred_lock_count;
    if (!status.is_ok()) co_return request.send_error(status);
  }
  LockTable::QueueEntry entry(locks, request.get_lock_holder(),
                              request.get_connection().get_peer().connection_id);
  if (kLockCombinesAdditions.is_set(header) && request.get_shard().feature_level >= FeatureLevel::kLevel3)
    entry.addition = {.offset_bytes = header.argument, .addend = header.grant_count};
  ReplyHeader reply;
  if (locks.request_lock(header.range, entry, replica.is_lock_owner()) == LockTable::Outcome::kQueued) {
    if (request.has_flag(kRequestTryLock)) co_return request.send_error(ErrorCode::kLockBusy);
    mark_coverage("lock_queued");
    reply.flags = kReplyQueued;
    const Status status = co_await request.wait_and_readmit(entry.wait());
    if (status.is_ok() && entry.combined_addition)
      co_return send_combined_reply(request, *entry.combined_addition);
    if (!status.is_ok()) co_return request.send_error(status);
  }
  const std::optional<Token> token = locks.find_token(header.range, request.get_lock_holder());
  if (!token) co_return request.send_error(ErrorCode::kLockBusy);
  reply.token = *token;
  reply.range_lock_token = Token{locks.get_batch_sum(header.range)};
  request.get_connection().spawn_task(run_read(request, reply));
}

}  // namespace

void execute_lock(AdmittedRequest& request, RequestPayload /*payload*/) {
  request.get_replica().start_reporting();
  request.get_connection().spawn_lock_task(run_lock(request));
}

void execute_unlock(AdmittedRequest& request, RequestPayload /*payload*/) {
  const RequestHeader& header = request.get_header();
  request.get_replica().get_locks().unlock(
      header.range, request.get_lock_holder(),
      kUnlockCompletesBatch.is_set(header) ? std::optional(header.grant_count) : std::nullopt);
  request.send_reply({});
}

}  // namespace twinblock
