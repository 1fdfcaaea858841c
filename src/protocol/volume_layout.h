// Maps volume blocks to segments. An extent deals 128 KiB stripe units round-robin to one column per group,
// and each column is cut into segments of kMaxSegmentBlockCount blocks. A resize appends an extent, so a
// block never moves. Each layer of the volume repeats all its segments, at other indexes (S1).
#pragma once

#include <boost/container/small_vector.hpp>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "protocol/layer_list.h"
#include "protocol/topology.pb.h"

namespace twinblock {

// Lists of up to this many groups are stored inline, because each IO reads them.
constexpr size_t kTypicalGroupCount = 8;
constexpr uint32_t kMaxStripeWidth = 64;

class VolumeLayout {
 public:
  explicit VolumeLayout(const pb::VolumeRecord& volume);

  // Of all extents: at least the size of the volume.
  uint64_t get_block_count() const { return block_count_; }
  // Sorted and distinct.
  const std::vector<GroupId>& get_group_ids() const { return group_ids_; }

  const LayerList& get_layers() const { return layers_; }
  // Of one layer.
  uint32_t get_segment_count() const { return segment_count_; }

  // These two return ranges in layer 0.
  // Returns the blocks from `volume_block` to the end of its stripe unit, at most `block_count`.
  BlockRange locate_blocks(uint64_t volume_block, uint64_t block_count) const;
  // Covers the volume blocks with one range per segment, for a discard of any size.
  std::vector<BlockRange> locate_segment_ranges(uint64_t volume_block, uint64_t block_count) const;
  // The inverse of locate_blocks, for a segment of any layer. Precondition: the segment exists.
  uint64_t get_volume_block(const SegmentId& segment, uint32_t segment_block) const;
  // Removes the blocks from `volume_block_count` on, and all those of a segment that the volume lacks.
  BlockRange truncate_range(BlockRange range, uint64_t volume_block_count) const;

  // These cover the listed layers and the prepared one.
  // Returns the whole range of the segment, if the volume has it in that group.
  std::optional<BlockRange> find_segment(const SegmentId& segment) const;
  std::vector<BlockRange> list_segments(GroupId group_id) const;
  std::vector<BlockRange> list_all_segments() const;
  // `ranges` are in layer 0.
  std::vector<BlockRange> repeat_in_all_layers(std::vector<BlockRange> ranges) const;

 private:
  struct Extent {
    uint64_t first_block = 0;
    uint64_t column_block_count = 0;
    uint32_t first_segment_index = 0;
    boost::container::small_vector<GroupId, kTypicalGroupCount> group_ids;
  };

  // `segment_index` is in layer 0.
  const Extent& find_extent_of_segment(uint32_t segment_index) const;
  BlockRange make_range(const Extent& extent, size_t column, uint64_t column_block,
                        uint64_t block_count) const;

  VolumeId volume_id_;
  uint64_t block_count_ = 0;
  uint32_t segment_count_ = 0;
  boost::container::small_vector<Extent, 1> extents_;
  std::vector<GroupId> group_ids_;
  LayerList layers_;
};

}  // namespace twinblock
