// C6: the blocks of which a full syncing replica has stored only the version, so that a read could return it.
// They are unsettled, so R3 restores them once there is space. A restart makes them suspect (E5), so this
// state is kept only in memory.
#pragma once

#include <functional>

#include "io/environment.h"
#include "store/block_store.h"

namespace twinblock {

class OmittedBlocks {
 public:
  // Stores a repair write, but not the data of blocks that have none yet. Existing data is never dropped: it
  // may be the second copy of an acknowledged write. `check_request` gets the result of the lookup, and must
  // admit the write again. Preconditions: `range` has at most kMaxDataBlockCount blocks, and the spans
  // outlive the task.
  Task<Status> store_repair(BlockStore& store, BlockRange range, RunSpan runs, ByteSpan data,
                            std::function<Status(const Status&)> check_request);
  // While this holds, a write to `range` must not start, because store_repair() could drop its data.
  bool is_storing(const BlockRange& range) const;

  // False only if the replica has no such block.
  bool may_exist() const { return may_exist_; }
  // Returns whether the pass may have missed such a block, so that the copy needs another.
  bool finish_copy_pass();

 private:
  struct PendingRepair : AutoUnlinkHook {
    BlockRange range;
  };

  IntrusiveList<PendingRepair> pending_repairs_;
  bool may_exist_ = false;
  bool has_changed_ = false;
};

}  // namespace twinblock
