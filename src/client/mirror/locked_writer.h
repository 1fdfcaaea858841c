#pragma once

#include "client/io/attachment_io_state.h"
#include "client/layers/layer_reader.h"
#include "client/layers/write_layer.h"
#include "client/mirror/addition_batches.h"
#include "client/mirror/write_state.h"
#include "client/queues/pending_unlocks.h"

namespace twinblock {

// L1 to L4: partial writes and compare-and-write of one shared attachment in one group.
class LockedWriter {
 public:
  LockedWriter(AttachmentIoState& io_state, MirrorGroup& group, RollbackGuard& rollback_guard,
               LayerReader& reader, WriteState& writes);

  // `leader` is null unless `update` allows gaps.
  Task<Status> update_block(const IoContext& io, const BlockUpdate& update, AdditionBatches::Member* leader);
  // Q4: call on each tick of a node with queues.
  void resend_old_unlocks();

 private:
  class BlockLock;
  struct LockedRead;

  Task<Status> run_update(const IoContext& io, const BlockUpdate& update, AdditionBatches::Member* leader,
                          WriteLayer& layer);
  Task<> track_lock_holder(const IoContext& io, const WriteLayer& layer, Status& conflict);
  Task<Status> lock_and_read(const EpochContext& context, const BlockLock& lock, LockedRead& read);
  Task<Status> write_under_lock(const EpochContext& context, BlockLock& lock, const VersionedWrite& write,
                                WriteLayer& layer);
  Task<> unlock_block(BlockUnlock unlock);

  AttachmentIoState& io_state_;
  MirrorGroup& group_;
  RollbackGuard& rollback_guard_;
  LayerReader& reader_;
  WriteState& writes_;
  PendingUnlocks* queue_unlocks_;  // Null for a node without queues.
  size_t pending_unlock_count_ = 0;
  WaitQueue unlock_completions_{io_state_.clock.get_environment()};
  TimePoint contended_until_;  // Until then, locks are taken on the owner first.
};

}  // namespace twinblock
