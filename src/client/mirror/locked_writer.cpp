// Without contention, try-locks on all replicas and the read are one round trip. With contention, a writer
// first waits in the owner's queue and holds nothing meanwhile: another replica's lock in the hands of a
// queued writer would make everyone ahead of it start over.
//
// Once the write has been sent it may have taken effect, so an epoch change must not lead to a second merge
// or comparison (L4): the same version is resent under the same lock.
#include "client/mirror/locked_writer.h"

#include "base/simulation_hooks.h"
#include "client/mirror/read_repair.h"
#include "client/queues/shared_attachment.h"

namespace twinblock {
namespace {

constexpr Duration kContentionWindow = 500ms;
// The unlock of the previous holder may reach another replica later than it reached the owner.
constexpr int kMaxTryLockCount = 3;
constexpr Duration kMinimumBackoff = 50us;
constexpr Duration kMaximumBackoff = 20ms;
constexpr Duration kHolderQueryWindow = 500ms;  // Before the deadline.
constexpr Duration kHolderQueryInterval = 200ms;
// Unlocks have no deadline, so new attempts wait from this count on. Otherwise an outage would accumulate
// them.
constexpr size_t kMaxPendingUnlockCount = 256;

}  // namespace

// One attempt to lock. Its destructor releases whatever was granted or queued.
class LockedWriter::BlockLock {
 public:
  BlockLock(LockedWriter& writer, const BlockRange& blocks, ReplicaMask replicas)
      : range(blocks), id(writer.writes_.take_lock_id()), replica_mask(replicas), writer_(writer) {}
  BlockLock(const BlockLock&) = delete;
  BlockLock& operator=(const BlockLock&) = delete;
  ~BlockLock() { writer_.io_state_.background_tasks.spawn(writer_.unlock_block({range, id})); }

  const BlockRange range;
  const LockId id;
  const ReplicaMask replica_mask;   // Of the epoch in which it was requested.
  bool is_write_disproved = false;  // L9: no replica has admitted its write, and none will.

 private:
  LockedWriter& writer_;
};

struct LockedWriter::LockedRead {
  Token token{};
  RunBuffer content;

  Version get_version() const { return content.runs.empty() ? Version{} : content.runs.front().version; }
};

LockedWriter::LockedWriter(AttachmentIoState& io_state, MirrorGroup& group, RollbackGuard& rollback_guard,
                           LayerReader& reader, WriteState& writes)
    : io_state_(io_state),
      group_(group),
      rollback_guard_(rollback_guard),
      reader_(reader),
      writes_(writes),
      queue_unlocks_(io_state.link != nullptr ? &io_state.link->get_channel(group.get_id()).unlocks
                                              : nullptr) {}

void LockedWriter::resend_old_unlocks() {
  for (const auto& [lock_id, unlock] : queue_unlocks_->take_old_unlocks())
    io_state_.background_tasks.spawn(unlock_block(unlock));
}

Task<> LockedWriter::unlock_block(BlockUnlock unlock) {
  const bool is_queue = io_state_.link != nullptr && io_state_.link->is_queue();
  if (is_queue) queue_unlocks_->add_unlock(unlock);
  ++pending_unlock_count_;
  for (Status status = ErrorCode::kStaleEpoch; status.get_code() == ErrorCode::kStaleEpoch;) {
    const IoContext io(io_state_.requester, io_state_.clock, kNoDeadline);
    const EpochContext context(io, group_);
    ReplicaFanOut fan_out(context, unlock.range);
    fan_out.get_header().lock_id = unlock.lock_id;
    if (context.members.is_serving) {
      fan_out.send(context.members.all, Opcode::kUnlock);
    } else {
      fan_out.wait_for_next_epoch();
    }
    status = co_await fan_out;
  }
  if (is_queue) queue_unlocks_->remove_unlock(unlock.lock_id);
  if (--pending_unlock_count_ < kMaxPendingUnlockCount) unlock_completions_.notify_all();
}

// Fails with kLockBusy if a try-lock failed.
Task<Status> LockedWriter::lock_and_read(const EpochContext& context, const BlockLock& lock,
                                         LockedRead& read) {
  Environment& environment = context.io.get_environment();
  const int owner = context.members.get_lock_owner();
  const ReadMode version_mode =
      is_rule_enabled(ProtocolRule::kL2ExactVersion) ? ReadMode::kMetadata : ReadMode::kUnsettled;
  const bool is_owner_first =
      environment.get_time() < contended_until_ || should_inject_fault("client_lock_owner_first");

  ReplicaViews views;
  ReplicaFanOut fan_out(context, lock.range, &views);
  fan_out.get_header().lock_id = lock.id;
  if (!is_owner_first) fan_out.get_header().flags |= kRequestTryLock;
  fan_out.send(to_mask(owner), Opcode::kLock, ReadMode::kData);
  if (is_owner_first) {
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await fan_out);
    if (fan_out.get_refused_mask() != 0) co_return ErrorCode::kLockBusy;
  }
  fan_out.send(context.members.all & ~to_mask(owner), Opcode::kLock, version_mode);
  TWINBLOCK_CO_RETURN_IF_ERROR(co_await fan_out);

  if (fan_out.get_refused_mask() != 0 || (fan_out.get_reply(owner).flags & kReplyQueued) != 0) {
    contended_until_ = environment.get_time() + kContentionWindow;
  }
  for (int attempt = 1; fan_out.get_refused_mask() != 0; ++attempt) {
    if (attempt == kMaxTryLockCount || has_replica(fan_out.get_refused_mask(), owner))
      co_return ErrorCode::kLockBusy;
    fan_out.send(fan_out.get_refused_mask(), Opcode::kLock, version_mode);
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await fan_out);
  }
  read.token = fan_out.get_reply(owner).token;
  co_return co_await resolve_views(context, lock.range, ReadKind::kGrant, views, read.content);
}

// Fails with kLockNotHeld if no replica has held the lock throughout.
Task<Status> LockedWriter::write_under_lock(const EpochContext& context, BlockLock& lock,
                                            const VersionedWrite& write, WriteLayer& layer) {
  if (layer.is_below_prepared_layer()) [[unlikely]]
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await layer.confirm_layer(context));
  ReplicaFanOut fan_out(context, write.range);
  fan_out.get_header().lock_id = lock.id;
  fan_out.set_payload(to_span(write.runs), write.data);
  fan_out.send_write(Opcode::kLockedWrite);
  const Status status = co_await fan_out;
  if (fan_out.has_sent_write()) layer.set_sent(true);
  TWINBLOCK_CO_RETURN_IF_ERROR(status);
  if (const ReplicaMask refused_mask = fan_out.get_refused_mask(); refused_mask != 0) {
    if (refused_mask == context.members.all && is_rule_enabled(ProtocolRule::kL4Continuity)) {
      // L9. Only a replica that granted the lock sets a flag, so an equal count means the same replicas.
      uint8_t common_flags = refused_mask == lock.replica_mask ? UINT8_MAX : 0;
      for (int index = 0; index < context.members.get_replica_count(); ++index)
        common_flags &= fan_out.get_reply(index).flags;
      lock.is_write_disproved = (common_flags & kReplyVersionNeverHeld) != 0;
      if ((common_flags & kReplyVersionReceived) == 0) co_return ErrorCode::kLockNotHeld;
      mark_coverage("l9_write_stored");
    }
    mark_coverage("l4_resend");
    fan_out.send(refused_mask, Opcode::kRepairWrite);
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await fan_out);
  }
  co_return co_await complete_write(context, fan_out, write, rollback_guard_);
}

// A queued lock request gets no reply, so its timeout would blame the target. Runs until it is cancelled.
Task<> LockedWriter::track_lock_holder(const IoContext& io, const WriteLayer& layer, Status& conflict) {
  const Duration window = std::min(kHolderQueryWindow, io_state_.io_timeout / 2);
  co_await sleep_until(io.get_environment(), io.get_deadline() - window);
  for (;;) {
    if (const EpochContext context(io, group_); context.members.is_serving) {
      ReplicaFanOut fan_out(context, layer.get_range());
      fan_out.get_header().flags |= kRequestTryLock;
      fan_out.send(context.members.all, Opcode::kProbe);
      const Status status = co_await fan_out;
      if (status.is_ok()) conflict = fan_out.get_last_refusal();
    }
    co_await sleep_for(io.get_environment(), kHolderQueryInterval);
  }
}

Task<Status> LockedWriter::update_block(const IoContext& io, const BlockUpdate& update,
                                        AdditionBatches::Member* leader) {
  GuardedOptional<WriteOrder::Entry> order_entry(writes_.mutex);
  writes_.begin_shared_write(order_entry, update.range, group_.get_membership().epoch);
  WriteLayer layer(io_state_.layer_view, update.range);
  Status conflict;
  TaskScope holder_query(io.get_environment());
  holder_query.spawn(track_lock_holder(io, layer, conflict));
  Status status = co_await run_update(io, update, leader, layer);
  while (status.get_code() == ErrorCode::kStaleLayer) {
    TWINBLOCK_CO_RETURN_IF_ERROR(layer.restart_write());
    status = co_await run_update(io, update, leader, layer);
  }
  if (status.get_code() != ErrorCode::kTimeout || conflict.get_code() != ErrorCode::kLockBusy)
    co_return status;
  co_return group_.make_timeout_error(conflict.get_message());
}

Task<Status> LockedWriter::run_update(const IoContext& io, const BlockUpdate& update,
                                      AdditionBatches::Member* leader, WriteLayer& layer) {
  struct SentWrite {
    Version base_version;
    Version own_version;
    Buffer block;  // Empty for zeros.
  };
  std::optional<SentWrite> sent;  // A write whose lock was lost, and whose outcome is unknown.
  Environment& environment = io.get_environment();
  const BlockRange range = layer.get_range();
  for (Duration backoff{};;) {
    if (backoff > kMinimumBackoff)
      co_await sleep_for(environment, environment.get_random().add_jitter(backoff));
    while (pending_unlock_count_ >= kMaxPendingUnlockCount) {
      if (io.has_expired()) co_return group_.make_timeout_error("earlier block locks are not yet released");
      co_await unlock_completions_.wait(io.get_deadline());
    }
    if (!rollback_guard_.admits_io())
      TWINBLOCK_CO_RETURN_IF_ERROR(co_await rollback_guard_.verify_replicas(io));
    const EpochContext context(io, group_, layer.get_number());
    if (!context.members.is_writable) {
      const Status status = co_await wait_for_next_epoch(context, range);
      if (status.get_code() == ErrorCode::kStaleEpoch) continue;
      co_return status;
    }

    if (leader != nullptr) leader->select_batch();
    BlockLock lock(*this, range, context.members.all);
    LockedRead read;
    Status status = co_await lock_and_read(context, lock, read);
    if (status.get_code() == ErrorCode::kLockBusy) {
      mark_coverage("client_try_lock_failed");
      backoff = std::clamp(2 * backoff, kMinimumBackoff, kMaximumBackoff);
      continue;
    }
    if (status.is_ok()) status = rollback_guard_.record_read(context, range.segment, {});
    // L2 orders the write after the entry of its own layer, also if its content is inherited (S2).
    const Version base_version = read.get_version();
    const bool is_inherited = layer.get_number() != LayerNumber{0} &&
                              (read.content.runs.empty() || is_unwritten(read.content.runs.front()));
    if (status.is_ok() && is_inherited)
      status = co_await reader_.add_inherited_blocks(context, range, ReadKind::kExact, read.content);
    if (status.get_code() == ErrorCode::kStaleEpoch || (status.is_ok() && !context.is_current())) continue;
    TWINBLOCK_CO_RETURN_IF_ERROR(status);
    layer.record_round(context.members.epoch);

    const bool is_first_write = !sent;
    if (sent && base_version == sent->own_version && !read.content.runs.front().has_flag(kRunLost)) {
      if (read.content.runs.front().has_data() || sent->block.empty()) {
        mark_coverage("l4_done");
        co_return Status();
      }
      // No replica has the data of that version intact, so the write is not durable yet.
      mark_coverage("l4_rewrite");
    } else if (sent && base_version != sent->base_version) {
      mark_coverage("l4_error");
      co_return Status(ErrorCode::kIoError,
                       "the outcome of the write is unknown: every replica lost its block lock");
    } else {
      if (sent) mark_coverage("l4_redo");
      sent = {base_version, {base_version.major, to_integer(read.token)}};  // L2
      TWINBLOCK_CO_RETURN_IF_ERROR(merge_update(update, read.content, sent->block));
      if (leader != nullptr) leader->apply_batch(sent->block);
      if (!is_inherited && is_redundant_zero_update(update, read.content)) {
        if (!may_be_replaced_by_recovery(read.content, context.members.epoch)) co_return Status();
        // Adjacent blocks get the same version, so that they share a map entry.
        sent->own_version.minor = to_integer(make_token(context.members.epoch, 0));
        sent->block.clear();
      }
    }

    VersionedWrite write(range, sent->block);
    write.set_version(sent->own_version);
    do {
      if (!rollback_guard_.admits_io())
        TWINBLOCK_CO_RETURN_IF_ERROR(co_await rollback_guard_.verify_replicas(io));
      const EpochContext write_context(io, group_, layer.get_number());
      status = co_await write_under_lock(write_context, lock, write, layer);
    } while (status.get_code() == ErrorCode::kStaleEpoch);
    if (status.get_code() != ErrorCode::kLockNotHeld) co_return status;
    if (leader != nullptr) sent.reset();  // L10: the next write has another batch.
    if (is_first_write && lock.is_write_disproved) {
      mark_coverage("l9_write_disproved");
      sent.reset();
    }
    if (!sent) layer.set_sent(false);
  }
}

}  // namespace twinblock
