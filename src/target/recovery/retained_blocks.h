// R8: the data of the unsettled blocks that a rejoin makes suspect (E5), in memory until the copy is
// complete. The source may turn out to hold the same version with damaged data.
#pragma once

#include <map>

#include "store/block_store.h"

namespace twinblock {

class RetainedBlocks {
 public:
  // Keeps what an earlier call has loaded, as far as the limit allows.
  Task<> load_unsettled_blocks(Environment& environment, BlockStore& store, GroupId group_id);
  // Empty if there is none. Valid until the next change.
  ByteSpan find_intact_copy(const SegmentId& segment, const BlockRun& damaged) const;
  void clear() { blocks_.clear(); }

 private:
  Task<> load_block(BlockStore& store, BlockRange block);

  std::map<BlockRange, RunBuffer> blocks_;
};

}  // namespace twinblock
