#pragma once

#include "client/io/attachment_io_state.h"
#include "client/mirror/block_write.h"

namespace twinblock {

// L1 to L4: partial writes and compare-and-write of one shared attachment in one group.
class LockedWriter {
 public:
  LockedWriter(AttachmentIoState& io_state, MirrorGroup& group, RollbackGuard& rollback_guard)
      : io_state_(io_state), group_(group), rollback_guard_(rollback_guard) {}

  Task<Status> update_block(const IoContext& io, const BlockUpdate& update);

 private:
  class BlockLock;
  struct LockedRead;

  Task<Status> run_update(const IoContext& io, const BlockUpdate& update);
  Task<> track_lock_holder(const IoContext& io, BlockRange range, Status& conflict);
  Task<Status> lock_and_read(const EpochContext& context, const BlockLock& lock, const BlockUpdate& update,
                             LockedRead& read);
  Task<Status> write_under_lock(const EpochContext& context, BlockLock& lock, const VersionedWrite& write);
  Task<> unlock_block(BlockRange range, LockId lock_id, std::optional<uint64_t> first_batch_value);

  AttachmentIoState& io_state_;
  MirrorGroup& group_;
  RollbackGuard& rollback_guard_;
  uint64_t last_lock_id_ = 0;  // Consecutive, so that a replica can keep the released ids as intervals.
  size_t pending_unlock_count_ = 0;
  WaitQueue unlock_completions_{io_state_.clock.get_environment()};
  TimePoint contended_until_;  // Until then, locks are taken on the owner first.
};

}  // namespace twinblock
