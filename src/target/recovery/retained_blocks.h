// R8: the current and previous data of the unsettled blocks that a rejoin makes suspect (E5), in memory until
// the copy is complete. The source may turn out to hold damaged data.
#pragma once

#include <map>
#include <set>

#include "store/block_store.h"

namespace twinblock {

struct RetainedBlock {
  BlockRun run;
  ByteSpan data;  // Valid until the next change of its RetainedBlocks.
};

class RetainedBlocks {
 public:
  // Keeps what an earlier call has loaded, as far as the limits allow. `drive_block_count` is the sum of
  // get_block_count() over the drive's replicas.
  Task<> load_unsettled_blocks(Environment& environment, BlockStore& store, GroupId group_id,
                               size_t drive_block_count);
  size_t get_block_count() const {
    return blocks_.size() + replaced_contents_.size() + previous_contents_.size();
  }
  // Empty if there is none. Valid until the next change.
  ByteSpan find_intact_copy(const SegmentId& segment, const BlockRun& damaged) const;
  std::optional<RetainedBlock> find_block(const BlockRange& block) const;
  // The content under a block that was torn with `torn_version`.
  std::optional<RetainedBlock> find_previous_content(const BlockRange& block, Version torn_version) const;
  // R11: the fence history in a group record lacks the fences of its own epoch.
  void record_fence(VolumeId volume_id) {
    if (!blocks_.empty() || !discards_.empty()) fenced_volume_ids_.insert(volume_id);
  }
  bool is_fenced(VolumeId volume_id) const { return fenced_volume_ids_.contains(volume_id); }
  void clear() { *this = {}; }

 private:
  Task<> load_block(BlockStore& store, BlockRange block);
  Task<> load_previous_content(BlockStore& store, BlockRange block, Version torn_version);

  std::map<BlockRange, RunBuffer> blocks_;
  std::map<std::pair<BlockRange, Version>, RunBuffer> replaced_contents_;
  std::map<std::pair<BlockRange, Version>, RunBuffer> previous_contents_;  // By torn version.
  std::vector<std::pair<SegmentId, BlockRun>> discards_;
  std::set<VolumeId> fenced_volume_ids_;
};

}  // namespace twinblock
