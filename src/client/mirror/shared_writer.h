#pragma once

#include "client/mirror/block_write.h"
#include "client/mirror/rollback_guard.h"
#include "client/mirror/token_source.h"

namespace twinblock {

// The full-block writes and discards of one shared attachment in one group.
class SharedWriter {
 public:
  SharedWriter(AttachmentIoState& io_state, MirrorGroup& group, RollbackGuard& rollback_guard)
      : group_(group), rollback_guard_(rollback_guard), tokens_(io_state, group, &range_locks_) {}

  // Empty data discards the range.
  Task<Status> write_blocks(const IoContext& io, BlockRange range, ByteSpan data);

 private:
  Task<Status> send_write(const IoContext& io, const VersionedWrite& write, uint8_t flags);

  MirrorGroup& group_;
  RollbackGuard& rollback_guard_;
  RangeLockCache range_locks_;
  TokenSource tokens_;
};

}  // namespace twinblock
