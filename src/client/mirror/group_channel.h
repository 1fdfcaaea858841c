#pragma once

#include <memory>

#include "client/layers/layer_reader.h"
#include "client/mirror/locked_writer.h"
#include "client/mirror/shared_writer.h"
#include "client/mirror/write_state.h"

namespace twinblock {

// The IO of one attachment to one mirror group, through any number of epochs and layers. All ranges are in
// layer 0. Spans must stay valid and unchanged until the operation ends.
class GroupChannel {
 public:
  GroupChannel(AttachmentIoState& io_state, std::shared_ptr<MirrorGroup> group, VolumeId volume_id);

  MirrorGroup& get_group() const { return *group_; }
  RollbackGuard& get_rollback_guard() { return rollback_guard_; }
  // Call at the fence. The holder of a local lock may be a queue that nobody polls.
  void end_lock_waits() { writes_.local_locks.notify_waiters(io_state_.requester); }
  // Of all queues. See pb::ObservedCommit.
  Epoch get_oldest_write_epoch() { return writes_.get_oldest_write_epoch(group_->get_membership().epoch); }
  void resend_old_unlocks() { locked_writer_.resend_old_unlocks(); }

  // See LayerReader.
  Task<Status> read_nonzero_runs(const IoContext& io, BlockRange range, RunBuffer& result) {
    return reader_.read_nonzero_runs(io, range, result);
  }
  // `output` is the part of `range` that starts at `offset_bytes`, and touches each of its blocks.
  Task<Status> read(const IoContext& io, BlockRange range, size_t offset_bytes, MutableByteSpan output);
  // Empty data discards the range.
  Task<Status> write_blocks(const IoContext& io, BlockRange range, ByteSpan data);
  Task<Status> update_block(const IoContext& io, BlockUpdate update);
  // One round trip to every replica.
  Task<Status> probe_replicas(const IoContext& io, VolumeId volume_id);
  // The same, but an exclusive attachment with write access takes its token with it.
  Task<Status> contact_replicas(const IoContext& io, VolumeId volume_id);
  // S8: the same with the live layer, so that every replica switches to it. The attachment needs write
  // access.
  Task<Status> switch_replicas(const IoContext& io, VolumeId volume_id);

 private:
  // For a request without a block range.
  SegmentId get_first_segment(VolumeId volume_id) const {
    return {.group_id = group_->get_id(), .namespace_id = get_volume_namespace_id(volume_id)};
  }
  Task<Status> combine_addition(const IoContext& io, BlockUpdate update);
  Task<Status> acquire_exclusive_token(const IoContext& io, SegmentId segment);
  // Precondition of these two: writes_.mutex is held.
  bool has_exclusive_token() const;
  Version take_exclusive_version(bool is_zero_update);
  // Fails with kRetry without an exclusive token, and with kBusy if `order_entry`, which is that of a version
  // that was sent, may be overwritten. Moves `write` to the live layer, which it stores in `layer`.
  Status assign_version(VersionedWrite& write, const BlockRange& range, bool is_zero_update,
                        std::optional<WriteOrder::Entry>& order_entry, LayerNumber& layer);
  // What a partial write has assumed about its block.
  struct UpdateBase {
    const BlockUpdate& update;
    Buffer updated_block;  // The base with only `update` applied.
    Epoch salvage_epoch;   // The group's last when the base was valid.
    Epoch epoch;           // In which the base was valid.
  };
  Task<Status> verify_base(const IoContext& io, UpdateBase& base, ByteSpan written_block);
  Task<Status> write_exclusively(const IoContext& io, BlockRange range, ByteSpan data, bool needs_local_lock,
                                 UpdateBase* base = nullptr);

  AttachmentIoState& io_state_;
  std::shared_ptr<MirrorGroup> group_;
  WriteState own_writes_;
  WriteState& writes_;  // own_writes_, or that of all queues.
  RollbackGuard rollback_guard_;
  LayerReader reader_;
  TokenSource tokens_;
  SharedWriter shared_writer_;
  LockedWriter locked_writer_;
  AdditionBatches addition_batches_;
};

}  // namespace twinblock
