// R11: the blocks in which an unsettled version has superseded a lower write in the last epoch. That write
// may be acknowledged although only the mirrors have stored it, so the content below the unsettled version
// may be outdated. The list is part of the replica's durable record, and the reply to such a write waits for
// it.
#pragma once

#include <set>

#include "protocol/target_control.pb.h"
#include "store/block_store.h"

namespace twinblock {

class SupersededWrites {
 public:
  void restore(const pb::SupersededWrites& stored, GroupId group_id);
  pb::SupersededWrites encode() const;
  // Rises with each change of encode().
  uint64_t get_change_count() const { return change_count_; }

  // With the epoch 0, nothing is recorded, and every block may hide a write.
  void begin_epoch(Epoch epoch);
  void add_range(const BlockRange& range);
  void add_all_blocks();
  bool is_empty() const { return ranges_.empty() && !has_all_blocks_; }
  // All replicas have received a settled version, so no recovery goes below it.
  void erase_settled_ranges(const BlockStore& store, GroupId group_id);

  // Whether a reply of `epoch` may have depended on a write of `block` that this replica has not stored.
  bool may_hide_write(const BlockRange& block, Epoch epoch) const;

 private:
  Epoch epoch_{};
  std::set<BlockRange> ranges_;
  bool has_all_blocks_ = false;
  uint64_t change_count_ = 0;
};

}  // namespace twinblock
