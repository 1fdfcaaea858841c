#pragma once

#include <memory>

#include "client/mirror/local_block_locks.h"
#include "client/mirror/locked_writer.h"
#include "client/mirror/read_repair.h"
#include "client/mirror/shared_writer.h"
#include "client/mirror/write_order.h"

namespace twinblock {

// The IO of one attachment to one mirror group, through any number of epochs. Spans must stay valid and
// unchanged until the operation ends.
class GroupChannel {
 public:
  GroupChannel(AttachmentIoState& io_state, std::shared_ptr<MirrorGroup> group, VolumeId volume_id)
      : io_state_(io_state),
        group_(std::move(group)),
        rollback_guard_(io_state, *group_, volume_id),
        tokens_(io_state, *group_, nullptr),
        shared_writer_(io_state, *group_, rollback_guard_),
        locked_writer_(io_state, *group_, rollback_guard_) {}

  MirrorGroup& get_group() const { return *group_; }

  // For a prefix of `range`, returns the runs of every replica that are not settled zeros. They may overlap.
  Task<Status> read_nonzero_runs(const IoContext& io, BlockRange range, RunBuffer& result);
  // `output` is the part of `range` that starts at `offset_bytes`, and touches each of its blocks.
  Task<Status> read(const IoContext& io, BlockRange range, size_t offset_bytes, MutableByteSpan output);
  // Empty data discards the range.
  Task<Status> write_blocks(const IoContext& io, BlockRange range, ByteSpan data);
  Task<Status> update_block(const IoContext& io, BlockUpdate update);
  // One round trip to every replica.
  Task<Status> probe_replicas(const IoContext& io, VolumeId volume_id);
  // The same, but an exclusive attachment takes its token with it.
  Task<Status> contact_replicas(const IoContext& io, VolumeId volume_id);

 private:
  Task<Status> read_in_any_epoch(const IoContext& io, BlockRange range, ReadKind kind, RunBuffer& result);
  bool has_exclusive_token() const;
  Task<Status> acquire_exclusive_token(const IoContext& io, SegmentId segment);
  Version take_exclusive_version(bool is_zero_update);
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
  Version last_exclusive_version_;
  Version last_zero_update_version_;
  WriteOrder write_order_;
  LocalBlockLocks local_locks_;
  RollbackGuard rollback_guard_;
  TokenSource tokens_;
  SharedWriter shared_writer_;
  LockedWriter locked_writer_;
};

}  // namespace twinblock
