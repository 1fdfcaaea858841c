#pragma once

#include "client/layers/write_layer.h"
#include "client/mirror/block_write.h"
#include "client/mirror/rollback_guard.h"
#include "client/mirror/token_source.h"

namespace twinblock {

// The full-block writes and discards of one shared attachment in one group.
class SharedWriter {
 public:
  SharedWriter(AttachmentIoState& io_state, MirrorGroup& group, RollbackGuard& rollback_guard,
               WriteState& writes)
      : layer_view_(io_state.layer_view),
        group_(group),
        rollback_guard_(rollback_guard),
        writes_(writes),
        tokens_(io_state, group, &writes) {}

  // `range` is in layer 0. Empty data discards it.
  Task<Status> write_blocks(const IoContext& io, BlockRange range, ByteSpan data);

 private:
  bool take_reserved_token(const IoContext& io, const BlockRange& range,
                           std::optional<RangeLockCache::TokenUse>& use);
  Task<Status> send_write(const IoContext& io, const VersionedWrite& write, uint8_t flags, WriteLayer& layer);

  LayerView& layer_view_;
  MirrorGroup& group_;
  RollbackGuard& rollback_guard_;
  WriteState& writes_;
  TokenSource tokens_;
};

}  // namespace twinblock
