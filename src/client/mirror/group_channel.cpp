#include "client/mirror/group_channel.h"

#include "base/simulation_hooks.h"
#include "client/queues/shared_attachment.h"

namespace twinblock {
namespace {

// Higher minors belong to range-locked writes (L7) and to lock tokens (L2), so a new token is taken first.
constexpr uint64_t kMaxSequence = kRangeLockMinorBit - 1;

}  // namespace

GroupChannel::GroupChannel(AttachmentIoState& io_state, std::shared_ptr<MirrorGroup> group,
                           VolumeId volume_id)
    : io_state_(io_state),
      group_(std::move(group)),
      writes_(io_state.link != nullptr ? io_state.link->get_channel(group_->get_id()).writes : own_writes_),
      rollback_guard_(io_state, *group_, volume_id),
      reader_(io_state.layer_view, *group_, rollback_guard_),
      tokens_(io_state, *group_, nullptr),
      shared_writer_(io_state, *group_, rollback_guard_, writes_),
      locked_writer_(io_state, *group_, rollback_guard_, reader_, writes_) {}

Task<Status> GroupChannel::read(const IoContext& io, BlockRange range, size_t offset_bytes,
                                MutableByteSpan output) {
  RunBuffer result;
  TWINBLOCK_CO_RETURN_IF_ERROR(co_await reader_.read_content(io, range, ReadKind::kProbed, result));
  co_return copy_read_result(result, range, offset_bytes, output);
}

bool GroupChannel::has_exclusive_token() const {
  // R5: only a token of its own time lets a syncing replica prove that a write is current. A salvage, a map
  // repair and a merge mark blocks as lost above all earlier tokens.
  // Q1: another queue may already have the token of an epoch that this one does not know.
  const Version& last_version = writes_.last_exclusive_version;
  if (get_token_epoch(last_version.get_token()) != group_->get_membership().epoch) return false;
  return last_version.major != 0 && last_version.minor < kMaxSequence;
}

// Another queue may use up or replace the token before the caller takes a version.
Task<Status> GroupChannel::acquire_exclusive_token(const IoContext& io, SegmentId segment) {
  for (;;) {
    const LayerList& layers = io_state_.layer_view.get_layers();
    segment = layers.move_to_layer(segment, layers.get_live_layer());
    const Result<TokenGrant> grant = co_await tokens_.acquire_token(io, {.segment = segment});
    if (grant.get_code() == ErrorCode::kStaleLayer) continue;
    if (!grant.is_ok()) co_return grant.get_status();
    const std::lock_guard lock(writes_.mutex);
    if (!has_exclusive_token() && grant->token > writes_.last_exclusive_version.get_token()) {
      writes_.last_exclusive_version = make_version(
          grant->token, should_inject_fault("client_sequence_exhaustion") ? kMaxSequence - 3 : 0);
    }
    if (has_exclusive_token()) co_return Status();
  }
}

// Consecutive updates of zeros with zeros get the same version, so that adjacent blocks share a map entry.
Version GroupChannel::take_exclusive_version(bool is_zero_update) {
  Version& last_version = writes_.last_exclusive_version;
  if (!is_zero_update || last_version != writes_.last_zero_update_version) ++last_version.minor;
  if (is_zero_update) writes_.last_zero_update_version = last_version;
  return last_version;
}

Status GroupChannel::assign_version(VersionedWrite& write, const BlockRange& range, bool is_zero_update,
                                    std::optional<WriteOrder::Entry>& order_entry, LayerNumber& layer) {
  const std::lock_guard lock(writes_.mutex);
  if (!has_exclusive_token()) return ErrorCode::kRetry;
  if (order_entry && order_entry->may_be_overwritten()) return ErrorCode::kBusy;
  order_entry.emplace(writes_.write_order, range, group_->get_membership().epoch);
  // Under the mutex, so that a higher version is never in a lower layer.
  const LayerList& layers = io_state_.layer_view.get_layers();
  layer = layers.get_live_layer();
  write.range = layers.move_to_layer(range, layer);
  write.set_version(take_exclusive_version(is_zero_update));
  return {};
}

Task<Status> GroupChannel::write_blocks(const IoContext& io, BlockRange range, ByteSpan data) {
  if (!io_state_.is_exclusive) return shared_writer_.write_blocks(io, range, data);
  return write_exclusively(io, range, data, is_rule_enabled(ProtocolRule::kExclusiveLocalLock));
}

// An operator may have returned the block to its previous content (R7), or recovery may have applied a failed
// write (R11). An earlier transmission may also have been applied.
Task<Status> GroupChannel::verify_base(const IoContext& io, UpdateBase& base, ByteSpan written_block) {
  const bool is_salvaged = base.salvage_epoch != group_->get_last_salvage_epoch();
  base.salvage_epoch = group_->get_last_salvage_epoch();
  base.epoch = group_->get_membership().epoch;
  const BlockRange range = base.update.range;
  RunBuffer content;
  TWINBLOCK_CO_RETURN_IF_ERROR(co_await reader_.read_content(io, range, ReadKind::kProbed, content));
  Buffer block;
  block.resize(kBlockSize);
  TWINBLOCK_CO_RETURN_IF_ERROR(copy_read_result(content, range, 0, block));
  if (std::ranges::equal(block, written_block) ||
      (apply_update(base.update, block) && std::ranges::equal(block, base.updated_block)))
    co_return Status();
  if (!is_salvaged) {
    co_return Status(ErrorCode::kIoError,
                     "an earlier failed write has replaced the content on which this partial write builds");
  }
  co_return Status(ErrorCode::kDataLoss,
                   "the content on which this partial write builds was dropped as torn");
}

Task<Status> GroupChannel::write_exclusively(const IoContext& io, BlockRange range, ByteSpan data,
                                             bool needs_local_lock, UpdateBase* base) {
  std::optional<LocalBlockLocks::Lock> local_lock;
  if (needs_local_lock && !local_lock.emplace(writes_.local_locks, io, range, false).is_granted()) {
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await local_lock->wait_for_grant());
  }
  io_state_.written_blocks.invalidate_range(range);
  VersionedWrite write(range, data);
  GuardedOptional<WriteOrder::Entry> order_entry(writes_.mutex);
  LayerNumber layer{};
  bool is_sent = false;
  bool is_layer_closed = false;
  for (bool needs_version = true;;) {
    while (needs_version) {
      Status status = assign_version(write, range, base != nullptr && data.empty(), order_entry, layer);
      if (status.get_code() == ErrorCode::kBusy) {
        co_return is_layer_closed
            ? make_closed_layer_error()
            : Status(ErrorCode::kDataLoss, "a block was lost during overlapping writes; repeat the write");
      }
      needs_version = status.get_code() == ErrorCode::kRetry;
      if (needs_version) status = co_await acquire_exclusive_token(io, range.segment);
      TWINBLOCK_CO_RETURN_IF_ERROR(status);
    }
    if (!rollback_guard_.admits_io())
      TWINBLOCK_CO_RETURN_IF_ERROR(co_await rollback_guard_.verify_replicas(io));
    if (base != nullptr && (base->salvage_epoch != group_->get_last_salvage_epoch() ||
                            (writes_.has_failed_write() && base->epoch != group_->get_membership().epoch))) {
      TWINBLOCK_CO_RETURN_IF_ERROR(co_await verify_base(io, *base, data));
      continue;
    }
    const EpochContext context(io, *group_, layer);
    ReplicaFanOut fan_out(context, write.range);
    fan_out.set_payload(to_span(write.runs), data);
    fan_out.send_write(Opcode::kWrite);
    Status status = co_await fan_out;
    if (status.is_ok()) status = co_await complete_write(context, fan_out, write, rollback_guard_);
    if (status.is_ok()) order_entry->mark_acknowledged();
    // R5: a lost block refuses a token of an earlier epoch, so later writes need a new one.
    const Token token = write.runs.front().version.get_token();
    const bool is_token_refused =
        status.get_code() == ErrorCode::kDataLoss && get_token_epoch(token) < context.members.epoch;
    if (is_token_refused) {
      const std::lock_guard lock(writes_.mutex);
      if (token == writes_.last_exclusive_version.get_token())
        writes_.last_exclusive_version.minor = kMaxSequence;
    }
    // C2: two versions of a write with none between them take effect as one. A partial write has lost its
    // base.
    is_sent |= fan_out.has_sent_write();
    is_layer_closed = status.get_code() == ErrorCode::kStaleLayer;  // S5: it continues in the live layer.
    needs_version = (is_token_refused && needs_local_lock) || is_layer_closed;
    if (is_layer_closed && (!is_sent || !is_rule_enabled(ProtocolRule::kS5OverlappingWrite))) {
      const std::lock_guard lock(writes_.mutex);
      order_entry.reset();
    }
    if (!needs_version && status.get_code() != ErrorCode::kStaleEpoch) co_return status;
    mark_coverage("client_write_crosses_epoch");
  }
}

Task<Status> GroupChannel::combine_addition(const IoContext& io, BlockUpdate update) {
  AdditionBatches::Member member(addition_batches_, io, update);
  if (std::optional<Status> result = co_await member.wait_for_turn()) co_return std::move(*result);
  co_await sleep_for(io.get_environment(), 0s);  // The rest of a burst joins the batch.
  LocalBlockLocks::Lock local_lock(writes_.local_locks, io, update.range, true, &update);
  TWINBLOCK_CO_RETURN_IF_ERROR(co_await local_lock.wait_for_grant());
  const Status status = co_await locked_writer_.update_block(io, update, &member);
  member.complete_batch(status);
  co_return status;
}

Task<Status> GroupChannel::update_block(const IoContext& io, BlockUpdate update) {
  if (update.allows_gaps() && !io_state_.is_exclusive) co_return co_await combine_addition(io, update);
  // On a shared attachment, this keeps its own updates from competing for the lock on the targets.
  LocalBlockLocks::Lock local_lock(writes_.local_locks, io, update.range, true, &update);
  TWINBLOCK_CO_RETURN_IF_ERROR(co_await local_lock.wait_for_grant());
  if (local_lock.is_update_complete()) co_return Status();
  if (!io_state_.is_exclusive) co_return co_await locked_writer_.update_block(io, update, nullptr);

  // A miscompare is confirmed by a read, because a fenced attachment's cache is out of date.
  const Epoch salvage_epoch = group_->get_last_salvage_epoch();
  const Epoch epoch = group_->get_membership().epoch;
  Buffer block = io_state_.written_blocks.take_block(update.range, salvage_epoch);
  if (block.empty() || !apply_update(update, block)) {
    const ReadKind kind =
        is_rule_enabled(ProtocolRule::kExclusiveRead) ? ReadKind::kGrant : ReadKind::kProbed;
    RunBuffer base;
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await reader_.read_content(io, update.range, kind, base));
    TWINBLOCK_CO_RETURN_IF_ERROR(merge_update(update, base, block));
    // Above layer 0, the versions of `base` may be inherited (S2).
    if (io_state_.layer_view.get_live_layer() == LayerNumber{0} && is_redundant_zero_update(update, base)) {
      if (!writes_.has_failed_write() || !may_be_replaced_by_recovery(base, group_->get_membership().epoch))
        co_return Status();
      UpdateBase zeros{update, std::move(block), salvage_epoch, epoch};
      co_return co_await write_exclusively(io, update.range, {}, false, &zeros);
    }
  } else {
    mark_coverage("client_cached_base");
  }
  UpdateBase base{update, Buffer(ByteSpan(block)), salvage_epoch, epoch};
  local_lock.merge_waiting_updates(block);
  TWINBLOCK_CO_RETURN_IF_ERROR(co_await write_exclusively(io, update.range, block, false, &base));
  local_lock.complete_merged_updates();
  io_state_.written_blocks.add_block(update.range, std::move(block), salvage_epoch);
  co_return Status();
}

Task<Status> GroupChannel::probe_replicas(const IoContext& io, VolumeId volume_id) {
  for (;;) {
    const EpochContext context(io, *group_);
    Status status = co_await probe_all_replicas(context, get_first_segment(volume_id));
    if (status.get_code() != ErrorCode::kStaleEpoch) co_return status;
  }
}

Task<Status> GroupChannel::switch_replicas(const IoContext& io, VolumeId volume_id) {
  for (;;) {
    const EpochContext context(io, *group_, io_state_.layer_view.get_live_layer());
    Status status = co_await probe_all_replicas(context, get_first_segment(volume_id));
    if (status.get_code() != ErrorCode::kStaleEpoch && status.get_code() != ErrorCode::kStaleLayer)
      co_return status;
  }
}

Task<Status> GroupChannel::contact_replicas(const IoContext& io, VolumeId volume_id) {
  const std::lock_guard lock(writes_.mutex);
  // A token needs write access, and a refusal has no clock for the check of hidden pauses (F4).
  if (!io_state_.is_exclusive || !io_state_.requester.can_write || has_exclusive_token())
    return probe_replicas(io, volume_id);
  return acquire_exclusive_token(io, get_first_segment(volume_id));
}

}  // namespace twinblock
