#include <algorithm>

#include "base/simulation_hooks.h"
#include "client/control/delegated_repairs.h"
#include "store/run_hash.h"
#include "target/data/data_connection.h"
#include "target/recovery/hidden_blocks.h"
#include "target/recovery/lost_page_restorer.h"
#include "target/recovery/range_digest.h"
#include "target/recovery/run_cursor.h"
#include "target/recovery/version_layers.h"
#include "target/replica.h"

namespace twinblock {
namespace {

constexpr Duration kRepairingReadTimeout = 5s;
constexpr size_t kMaxDeferredLockCount = LockTable::kMaxLockCount;  // For each connection.

bool is_background(const RequestHeader& header) { return (header.flags & kRequestBackground) != 0; }

LockHolder get_holder(const RequestHeader& header) { return {header.attachment_id, header.lock_id}; }

size_t get_max_reply_bytes(const RequestHeader& header) {
  const size_t block_count = header.range.block_count;
  if (header.read_mode == ReadMode::kData || header.read_mode == ReadMode::kLostPages)
    return std::min<size_t>(block_count, kMaxDataBlockCount) * kBlockSize;
  return std::min<size_t>(block_count, kMaxRunCount) * sizeof(BlockRun);
}

// T8. The steps under a block lock do not wait, because other nodes wait for them. Agents pace themselves.
bool is_subject_to_queue(const RequestHeader& header) {
  return header.opcode == Opcode::kWrite ||
         (header.opcode == Opcode::kRead && header.read_mode == ReadMode::kData &&
          header.attachment_id != AttachmentId{} && !is_background(header));
}

// Whether T2 would store any block of `runs` that lies in `window`.
bool has_newer_run(RunSpan runs, const BlockRange& window, RunSpan stored_runs) {
  RunCursor stored_cursor(stored_runs);
  for (const BlockRun& run : runs) {
    const uint32_t end_block = std::min(run.get_end_block(), window.get_end_block());
    for (uint32_t block = std::max(run.first_block, window.first_block); block < end_block;) {
      const BlockRun stored = stored_cursor.get_run(block, end_block);
      if (is_newer(run, stored)) return true;
      block = stored.get_end_block();
    }
  }
  return false;
}

// Only such a write can be superseded by a version from an earlier epoch.
bool has_old_token(const RequestHeader& header, RunSpan runs) {
  return std::ranges::any_of(
      runs, [&](const BlockRun& run) { return get_token_epoch(run.version.get_token()) < header.epoch; });
}

// C6: a version without data supersedes no write, because the write would then lack its second copy.
uint8_t get_omission_flag(Replica& replica) {
  return replica.get_omitted_blocks().may_exist() && !replica.has_served_in_sync() ? kRunDamaged : 0;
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

}  // namespace

void DataConnection::handle_request(DataRequest& request) {
  const RequestHeader& header = request.header;
  Replica* replica = shard_.find_replica(header);
  Status status = validate_request(request);
  if (status.is_ok()) status = admit_request(shard_, peer_, header, replica);
  if (!status.is_ok()) return send_error(header, replica, status);
  if (!is_subject_to_queue(header) || get_queue(*replica).has_capacity())
    return execute_request(request, replica);
  queued_tasks_.spawn(run_queued_request(request, *replica));
  server_.schedule_busy_notices();
}

FairQueue& DataConnection::get_queue(const Replica& replica) const {
  return server_.get_queue(replica.get_drive().get_index());
}

// To the protocol, the wait is a delay in the network: nothing is checked or recorded before it.
Task<> DataConnection::run_queued_request(DataRequest request, Replica& replica) {
  mark_coverage("target_queued_request");
  const RequestHeader& header = request.header;
  const Buffer data(request.data);
  request.data = data;
  const size_t size_bytes = header.opcode == Opcode::kRead ? get_max_reply_bytes(header) : data.size();
  const MemoryReservation reservation(*this, replica, size_bytes + request.runs.size() * sizeof(BlockRun));
  FairQueue::Entry entry(get_queue(replica), header.range.segment.get_volume_id(), header.attachment_id,
                         size_bytes);
  co_await entry.wait_for_grant();
  Replica* current_replica = shard_.find_replica(header);
  if (const Status status = admit_request(shard_, peer_, header, current_replica); !status.is_ok())
    co_return send_error(header, current_replica, status);
  execution_time_ = shard_.environment.get_time();
  execute_request(request, current_replica);
}

void DataConnection::execute_request(DataRequest& request, Replica* replica) {
  const RequestHeader& header = request.header;
  if (is_version_layer(header.range.segment.layer_id)) [[unlikely]]
    return tasks_.spawn(run_version_layer_request(header, *replica, {request.runs, Buffer(request.data)}));
  LockTable& locks = replica->get_locks();
  switch (header.opcode) {
    case Opcode::kWrite:
    case Opcode::kLockedWrite:
      return handle_write(request, *replica);
    case Opcode::kRepairWrite:
      if (replica->must_preserve_versions() && std::ranges::any_of(request.runs, is_lost))
        return tasks_.spawn(run_preserving_write(request, *replica));
      return handle_write(request, *replica);
    case Opcode::kSettle:
      // R8: a version that only this replica holds must not look acknowledged.
      if (replica->admits_clients() && !replica->admits_client_writes()) return;
      locks.get_combiner().record_settled_runs(header.range.segment, to_span(request.runs));
      replica->get_mirrored_writes().record_settled_runs(header.range.segment, to_span(request.runs));
      return replica->get_drive().get_store().settle(header.range.segment, to_span(request.runs));
    case Opcode::kProbe:
      if (const Status status = check_probed_lock(header, locks, shard_.volumes); !status.is_ok())
        return send_error(header, replica, status);
      if ((header.flags & kRequestRepairLacksSpace) != 0)
        replica->get_repair_delegates().record_no_space(header.range.segment.get_volume_id(),
                                                        peer_.principal);
      return handle_probe(header, *replica);
    case Opcode::kToken:
      return handle_token_request(header, *replica);
    case Opcode::kRead:
      return tasks_.spawn(run_read(header, *replica, {}));
    case Opcode::kLock:
      replica->start_reporting();
      return lock_tasks_.spawn(run_lock(header, *replica));
    case Opcode::kUnlock:
      locks.unlock(header.range, get_holder(header));
      return send_reply(header, replica, {});
    case Opcode::kDigest:
      return tasks_.spawn(run_digest(header, *replica));
    case Opcode::kRepairingRead:
      return tasks_.spawn(run_repairing_read(header, *replica));
  }
}

void DataConnection::handle_write(DataRequest& request, Replica& replica) {
  const RequestHeader& header = request.header;
  LockTable& locks = replica.get_locks();
  if (replica.get_omitted_blocks().is_storing(header.range))
    return send_error(header, &replica, ErrorCode::kNotReady);
  // E5. This precedes the lock checks, because L4 and L7 complete a write that has lost only its lock.
  if (!replica.has_served_in_sync() && header.opcode != Opcode::kRepairWrite &&
      is_rule_enabled(ProtocolRule::kE5LowerWrite) &&
      has_higher_hidden_version(replica.get_drive().get_store(), header.range, to_span(request.runs))) {
    mark_coverage("write_below_hidden_version");
    return send_error(header, &replica, ErrorCode::kNotReady);
  }
  if (header.opcode == Opcode::kRepairWrite &&
      replica.refuses_repair(header.range.segment, to_span(request.runs)))
    return send_error(header, &replica,
                      {ErrorCode::kNoSpace, "the fenced write did not fit and is being reverted"});
  if (header.opcode == Opcode::kLockedWrite && is_rule_enabled(ProtocolRule::kL3) &&
      !locks.find_token(header.range, get_holder(header))) {
    return send_error(header, &replica, ErrorCode::kLockNotHeld);
  }
  if (header.opcode == Opcode::kWrite && !check_range_lock(request, replica)) return;
  if (header.opcode == Opcode::kWrite && is_rule_enabled(ProtocolRule::kT6) &&
      locks.has_grant_after(header.range, header.grant_count)) {
    return tasks_.spawn(answer_write_after_grant(header, replica, request.runs));
  }
  for (BlockRun& run : request.runs) {
    run.applied_epoch = to_integer(header.epoch);
    if (header.opcode != Opcode::kRepairWrite) run.flags |= kRunUnsettled;
    if (!run.has_data()) run.checksum = 0;
  }
  if (header.opcode == Opcode::kWrite)
    locks.get_retried_writes().remove_write(header.range, request.runs.front().version);
  replica.record_write();
  locks.get_combiner().record_write(header.range);
  replica.record_versions(header.range.segment, to_span(request.runs));
  if (header.opcode == Opcode::kRepairWrite && (header.flags & kRequestMayOmitData) != 0 &&
      header.range.block_count <= kMaxDataBlockCount && replica.may_omit_repair_data()) {
    return tasks_.spawn(run_omitting_write(header, replica, request.runs, Buffer(request.data)));
  }
  tasks_.spawn(run_write(header, replica, to_span(request.runs), request.data));
}

Status DataConnection::check_store_result(const RequestHeader& header, Replica& replica,
                                          const Status& status) {
  TargetDrive& drive = replica.get_drive();
  if (drive.check_result(status) && replica.is_serving(header.epoch)) return {};
  // After a failure or damage the client waits for the next epoch. A result that is merely late is discarded
  // too, because it cannot be told from one that saw the damage.
  TWINBLOCK_RETURN_IF_ERROR(admit_request(shard_, peer_, header, &replica));
  return status;
}

// `runs` and `data` are valid until the first suspension.
Task<> DataConnection::run_write(RequestHeader header, Replica& replica, RunSpan runs, ByteSpan data) {
  const MemoryReservation reservation(*this, replica, data.size());
  const FairQueue::Slot slot(get_queue(replica), data.size());
  const TimePoint start_time = execution_time_;
  const bool is_old = has_old_token(header, runs);
  const Version version = runs.empty() ? Version{} : runs.front().version;
  // L4 resends one block with either of the other opcodes.
  const Version resent_version =
      is_old && (header.opcode == Opcode::kWrite || header.range.block_count == 1) ? version : Version{};
  const WriteClass write_class =
      header.opcode == Opcode::kRepairWrite ? WriteClass::kRepair : WriteClass::kForeground;
  TargetDrive& drive = replica.get_drive();
  const auto outcome = co_await drive.get_store().write(header.range.segment, runs, data, write_class);
  Status status = check_store_result(header, replica, outcome.get_status());
  const bool is_superseded = status.is_ok() && *outcome != WriteOutcome::kApplied;
  if (is_superseded && is_old) replica.get_revealed_blocks().record_superseded_write(header);
  if (is_superseded) {
    const uint8_t refused_flags =
        (is_old && header.opcode == Opcode::kWrite ? kRunLost : 0) | get_omission_flag(replica);
    if (refused_flags != 0 || resent_version != Version{})
      status = co_await check_superseded_write(header, replica, refused_flags, resent_version);
  }
  if (!status.is_ok()) co_return send_error(header, &replica, status);
  const uint8_t flags = (is_superseded ? kReplySuperseded : 0) |
                        ((header.flags & kRequestRangeLock) != 0 ? kReplyRangeLock : 0);
  send_reply(header, &replica, {.flags = flags});
  if (write_class == WriteClass::kForeground) {
    const Duration latency = shard_.environment.get_time() - start_time;
    slot.record_latency(latency, drive.get_mean_commit_latency());
    drive.record_latency(RequestKind::kWrite, latency, data.size());
  }
}

Task<> DataConnection::run_omitting_write(RequestHeader header, Replica& replica, RunList runs, Buffer data) {
  const MemoryReservation reservation(*this, replica, data.size());
  const auto check_request = [&](const Status& status) {
    TWINBLOCK_RETURN_IF_ERROR(check_store_result(header, replica, status));
    return admit_request(shard_, peer_, header, &replica);
  };
  BlockStore& store = replica.get_drive().get_store();
  Status status = check_request(
      (co_await store.write(header.range.segment, to_span(runs), data, WriteClass::kRepair)).get_status());
  if (status.get_code() == ErrorCode::kNoSpace && replica.may_omit_repair_data()) {
    status = check_request(co_await replica.get_omitted_blocks().store_repair(
        store, header.range, to_span(runs), data, check_request));
  }
  if (!status.is_ok()) co_return send_error(header, &replica, status);
  if (has_old_token(header, to_span(runs))) replica.get_revealed_blocks().record_superseded_write(header);
  send_reply(header, &replica, {});
}

// A write that lost against a lost block must not be acknowledged: nothing could read it back. A
// restorable mark (R10) also refuses `resent_version`, unless that is zero, because its page lacks that
// write.
Task<Status> DataConnection::check_superseded_write(RequestHeader header, Replica& replica,
                                                    uint8_t refused_flags, Version resent_version) {
  for (BlockRange range = header.range; range.block_count > 0;) {
    RunBuffer stored;
    const Status status = co_await replica.get_drive().get_store().read(range, ReadMode::kMetadata, stored);
    TWINBLOCK_CO_RETURN_IF_ERROR(check_store_result(header, replica, status));
    uint8_t flags = 0;
    for (const BlockRun& run : stored.runs) {
      flags |= run.flags & refused_flags;
      // A restored block, and each partial write to it, keeps the major version of its mark.
      if (is_restorable_mark(run) || is_restored_block(run))
        flags |= resent_version != Version{} && resent_version.major < run.version.major ? kRunLost : 0;
    }
    if ((flags & kRunLost) != 0) {
      co_return Status(ErrorCode::kDataLoss,
                       "the block is lost, and only a write with a new token replaces it");
    }
    if (flags != 0)
      co_return make_error(ErrorCode::kNoSpace, "drive {} is full", replica.get_drive().get_path());
    remove_prefix(range, stored.covered_block_count);
  }
  co_return Status();
}

// T6. The write is not executed. If it is superseded anyway it succeeds, so that it cannot starve on a block
// whose lock holders have already adopted it.
Task<> DataConnection::answer_write_after_grant(RequestHeader header, Replica& replica, RunList runs) {
  const MemoryReservation reservation(*this, replica, runs.size() * sizeof(BlockRun));
  RunBuffer stored;
  Status status = co_await replica.get_drive().get_store().read(header.range, ReadMode::kMetadata, stored);
  status = check_store_result(header, replica, status);
  if (!status.is_ok()) co_return send_error(header, &replica, status);
  LockTable& locks = replica.get_locks();
  // A torn version supersedes nothing, because it may be rolled back (R7).
  const uint8_t refused_flags = kRunLost | kRunTorn | get_omission_flag(replica);
  if (stored.covered_block_count < header.range.block_count ||
      has_newer_run(to_span(runs), header.range, to_span(stored.runs)) ||
      std::ranges::any_of(
          stored.runs,
          [&](const BlockRun& run) { return (run.flags & refused_flags) != 0 || is_restored_block(run); })) {
    mark_coverage("t6_retry");
    locks.get_retried_writes().record_refusal(header.range, runs.front().version, locks.get_grant_count());
    co_return send_error(header, &replica, ErrorCode::kRetry);
  }
  locks.get_retried_writes().remove_write(header.range, runs.front().version);
  if (has_old_token(header, to_span(runs))) replica.get_revealed_blocks().record_superseded_write(header);
  replica.get_drive().get_store().add_received_version(header.range.segment.group_id, runs.front().version);
  send_reply(header, &replica, {.flags = kReplySuperseded});
}

Task<Status> DataConnection::pace_request(const RequestHeader& header, Replica& replica, int64_t cost_bytes) {
  if (is_background(header)) {
    co_await replica.get_drive().get_budget().throttle.acquire(cost_bytes, 0);
  } else {
    co_await sleep_for(shard_.environment, 0s);
  }
  if (stream_ == nullptr) co_return ErrorCode::kUnavailable;
  co_return admit_request(shard_, peer_, header, &replica);
}

Task<> DataConnection::run_read(RequestHeader header, Replica& replica, ReplyHeader reply) {
  const size_t max_reply_bytes = get_max_reply_bytes(header);
  const MemoryReservation reservation(*this, replica, max_reply_bytes);
  const TimePoint start_time = shard_.environment.get_time();
  const bool is_paced = is_background(header) && header.opcode == Opcode::kRead;
  if (is_paced) {
    const auto cost_bytes = RecoveryThrottle::kRequestCostBytes + static_cast<int64_t>(max_reply_bytes);
    const Status status = co_await pace_request(header, replica, cost_bytes);
    if (!status.is_ok()) co_return send_error(header, &replica, status);
  }
  if (header.opcode == Opcode::kRead && (header.flags & kRequestCountsAsGrant) != 0) {
    replica.get_locks().record_grant(header.range);
  }
  TargetDrive& drive = replica.get_drive();
  std::optional<FairQueue::Slot> slot;
  if (is_subject_to_queue(header)) slot.emplace(get_queue(replica), max_reply_bytes);
  RunBuffer content;
  const bool is_previous_content =
      (header.flags & kRequestPreviousContent) != 0 && header.read_mode == ReadMode::kData;
  // `volume verify` checks the medium, not a cache.
  const bool is_verification =
      peer_.identity.role == Role::kAdministrator && header.read_mode == ReadMode::kData;
  BlockStore& store = drive.get_store();
  Task<Status> read = is_previous_content ? store.read_previous_content(header.range, content)
                      : is_verification   ? store.read_from_medium(header.range, kMaxDataBlockCount, content)
                      : header.read_mode == ReadMode::kLostPages
                          ? read_restored_blocks(store, header.range, content)
                          : store.read(header.range, header.read_mode, content);
  Status status = co_await read;
  // Suspect content under a torn block is no new damage: it stays until the block is resolved.
  if (status.is_ok() && replica.is_serving(header.epoch) && !is_previous_content) {
    replica.inspect_runs(header.range.segment, to_span(content.runs));
  }
  status = check_store_result(header, replica, status);
  if (!status.is_ok()) co_return send_error(header, &replica, status);
  reply.covered_block_count = content.covered_block_count;
  if (replica.lacks_merge_space()) reply.flags |= kReplyOutOfSpace;
  const Token token = replica.get_revealed_blocks().record_read(header, to_span(content.runs));
  if (token != Token{}) reply.token = token;
  send_reply(header, &replica, reply, to_span(content.runs), content.data);
  if (is_paced) {
    const size_t reply_bytes = content.data.size() + content.runs.size() * sizeof(BlockRun);
    drive.get_budget().throttle.consume_budget(static_cast<int64_t>(reply_bytes - max_reply_bytes));
  } else if (header.read_mode == ReadMode::kData && header.attachment_id != AttachmentId{}) {
    const Duration latency = shard_.environment.get_time() - start_time;
    if (slot) slot->record_latency(latency, drive.get_mean_commit_latency());
    drive.record_latency(RequestKind::kRead, latency, content.data.size());
  }
}

// A queued request is not charged, or it could block the unlock that it waits for; the lock table bounds it.
Task<> DataConnection::run_lock(RequestHeader header, Replica& replica) {
  LockTable& locks = replica.get_locks();
  const TimePoint arrival_time = peer_.last_request_time;
  while (const auto deferral_end = locks.get_retried_writes().find_deferral_end(header.range, arrival_time)) {
    if (deferred_lock_count_ == kMaxDeferredLockCount) break;
    mark_coverage("t6_lock_deferred");
    ++deferred_lock_count_;
    co_await locks.get_retried_writes().wait_for_removal(*deferral_end);
    --deferred_lock_count_;
    Replica* current_replica = shard_.find_replica(header);
    const Status status = admit_request(shard_, peer_, header, current_replica);
    if (!status.is_ok()) co_return send_error(header, current_replica, status);
  }
  LockTable::QueueEntry entry(locks, get_holder(header));
  ReplyHeader reply;
  if (locks.request_lock(header.range, entry, replica.is_lock_owner()) == LockTable::Outcome::kQueued) {
    if ((header.flags & kRequestTryLock) != 0) co_return send_error(header, &replica, ErrorCode::kLockBusy);
    mark_coverage("lock_queued");
    reply.flags = kReplyQueued;
    co_await entry.wait();
    const Status status = admit_request(shard_, peer_, header, &replica);
    if (!status.is_ok()) co_return send_error(header, &replica, status);
  }
  const std::optional<Token> token = locks.find_token(header.range, get_holder(header));
  if (!token) co_return send_error(header, &replica, ErrorCode::kLockBusy);
  reply.token = *token;
  tasks_.spawn(run_read(header, replica, reply));
}

Task<> DataConnection::run_digest(RequestHeader header, Replica& replica) {
  const MemoryReservation reservation(*this, replica, kMaxRunCount * sizeof(BlockRun));
  const auto pause = [&](size_t run_count) {
    return pace_request(header, replica,
                        RecoveryThrottle::kRequestCostBytes +
                            static_cast<int64_t>(run_count) * RecoveryThrottle::kRunCostBytes);
  };
  Status status = co_await pause(0);
  if (!status.is_ok()) co_return send_error(header, &replica, status);
  const auto digests = co_await compute_digests(replica.get_drive().get_store(), header.range,
                                                header.digest_block_count, pause);
  status = check_store_result(header, replica, digests.get_status());
  if (!status.is_ok()) co_return send_error(header, &replica, status);
  send_reply(header, &replica, {.covered_block_count = header.range.block_count}, {},
             std::as_bytes(std::span(*digests)));
}

Task<> DataConnection::run_repairing_read(RequestHeader header, Replica& replica) {
  header.range.block_count = std::min(header.range.block_count, kMaxDataBlockCount);
  const MemoryReservation reservation(*this, replica, size_t{header.range.block_count} * kBlockSize);
  RunBuffer content;
  Status status = co_await shard_.agent.repair_client->read_range(
      header.range, header.epoch, content, shard_.environment.get_time() + kRepairingReadTimeout);
  if (!status.is_ok() && status.get_code() != ErrorCode::kDataLoss) status = ErrorCode::kNotReady;
  status = check_store_result(header, replica, status);
  if (!status.is_ok()) co_return send_error(header, &replica, status);
  send_reply(header, &replica, {.covered_block_count = header.range.block_count}, to_span(content.runs),
             content.data);
}

}  // namespace twinblock
