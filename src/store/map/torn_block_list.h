// R7: the writes whose data was damaged in a last commit. The map keeps the previous content of their blocks.
#pragma once

#include <map>
#include <tuple>
#include <vector>

#include "store/block_store.h"
#include "store/disk_format.h"

namespace twinblock::store {

// A block can have several torn versions, from different crashes.
class TornBlockList {
 public:
  bool is_empty() const { return blocks_.empty(); }
  bool has_dropped_blocks() const { return !dropped_blocks_.empty(); }
  size_t get_size() const { return blocks_.size(); }
  uint64_t get_insertion_count() const { return insertion_count_; }
  bool contains(const TornBlock& block) const { return blocks_.contains(make_key(block)); }
  // Both are sorted by segment, block and version.
  std::vector<TornBlock> list_blocks() const;
  std::vector<TornBlock> list_blocks(const BlockRange& range) const;
  // Also those of the dropped blocks, last.
  std::vector<Sector> list_data_sectors() const;

  void insert(TornBlock block);
  void erase(const TornBlock& block) { blocks_.erase(make_key(block)); }
  // Erases the versions that the stored `run` replaces. A suspect run replaces all of them (E5).
  void erase_replaced(const SegmentId& segment, const BlockRun& run);
  void erase_segment(const SegmentId& segment);

 private:
  using Key = std::tuple<SegmentId, uint32_t, Version>;

  static Key make_key(const TornBlock& block) {
    return {block.segment, block.run.first_block, block.run.version};
  }

  std::map<Key, TornBlock> blocks_;
  // Those with a data_sector that a rejoin has erased. If its copy lists one again, this drive may have the
  // only data of that version. They are not durable.
  std::map<Key, TornBlock> dropped_blocks_;
  uint64_t insertion_count_ = 0;
};

}  // namespace twinblock::store
