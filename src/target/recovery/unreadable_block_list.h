// R8: the blocks of one replica that no member of its group could repair. It outlasts epochs.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "protocol/target_control.pb.h"
#include "store/block_store.h"

namespace twinblock {

class VolumeCatalog;

class UnreadableBlockList {
 public:
  explicit UnreadableBlockList(std::function<void()> on_insertion) : on_insertion_(std::move(on_insertion)) {}

  bool is_empty() const { return blocks_.empty() && is_complete_; }
  // The store may have others: after a restart, and after an overflow.
  void mark_incomplete() { is_complete_ = false; }
  void finish_scan() {
    is_complete_ = blocks_.size() < kMaxBlockCount;
    may_lack_volume_ = false;
  }
  bool needs_scan() const {
    return !is_complete_ && (may_lack_volume_ || blocks_.size() < kMaxBlockCount / 2);
  }
  bool contains(const SegmentId& segment, const BlockRun& run) const;
  // Returns whether the run is new. Precondition: it is one damaged block.
  bool insert(const SegmentId& segment, const BlockRun& run);
  // A block that has an intact copy, and lacks only the space for it, stays listed but is not counted.
  void set_awaits_space(const BlockRange& block, bool awaits_space);
  bool is_awaiting_space(const BlockRange& block) const;
  void erase_block(const BlockRange& block);
  void clear();
  // Those whose runs have all of `flags`.
  std::vector<BlockRange> list_blocks(uint32_t flags = 0) const;
  // Updates the run of a listed block, or erases the block if it is readable.
  Task<Status> refresh_block(BlockStore& store, BlockRange block);
  // The same for all blocks, or for those that overlap `range`.
  Task<> erase_readable_blocks(BlockStore& store, std::optional<BlockRange> range = {});
  // Without the ids of the group and the drive.
  pb::UnreadableBlocks make_report(const VolumeCatalog& volumes, BlockStore& store) const;

 private:
  // The first block of a volume may exceed it, because the manager derives the health of volumes from the
  // list.
  static constexpr size_t kMaxBlockCount = 4096;

  struct Entry {
    BlockRun run;
    bool awaits_space = false;
  };

  std::function<void()> on_insertion_;
  std::map<BlockRange, Entry> blocks_;
  std::map<VolumeId, size_t> block_counts_;
  bool may_lack_volume_ = false;  // The last listed block of a volume has left an incomplete list.
  bool is_complete_ = true;
};

}  // namespace twinblock
