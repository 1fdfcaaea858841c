// S2: the reads of one attachment from one group, through all layers of its volume.
//
// A read races with cuts and compactions. It goes from the top down, because a compaction copies an entry to
// the lower layer before it removes it from the upper one. All its requests carry the live layer with which
// it began and stay in one epoch, so a replica that has a newer layer refuses it (S3), and it starts again.
#pragma once

#include "client/mirror/read_repair.h"
#include "client/mirror/rollback_guard.h"

namespace twinblock {

class LayerReader {
 public:
  LayerReader(LayerView& view, MirrorGroup& group, RollbackGuard& rollback_guard)
      : view_(view), group_(group), rollback_guard_(rollback_guard) {}

  // `range` is in layer 0. Versions in `result` may be from different layers, and must not be compared.
  Task<Status> read_content(const IoContext& io, BlockRange range, ReadKind kind, RunBuffer& result);
  // For a prefix of `range`, which is in layer 0, returns runs that cover every block that may not read as
  // zeros. They may overlap.
  Task<Status> read_nonzero_runs(const IoContext& io, BlockRange range, RunBuffer& result);
  // Fills the gaps of `content`, which a read of `kind` has returned from the live layer of `context`.
  Task<Status> add_inherited_blocks(const EpochContext& context, BlockRange range, ReadKind kind,
                                    RunBuffer& content);

 private:
  Task<Status> scan_layers(const EpochContext& context, BlockRange range, RunBuffer& result);

  LayerView& view_;
  MirrorGroup& group_;
  RollbackGuard& rollback_guard_;
};

}  // namespace twinblock
