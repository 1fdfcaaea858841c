// What the periodic tasks of a target need to know of the segments, without visiting them. A drive can have
// 100,000 segments, and a visit of each would stop its shard for many milliseconds.
#pragma once

#include <map>

#include "store/map/segment.h"

namespace twinblock::store {

// The segments of one layer in one group.
struct LayerSummary {
  uint64_t* group_block_count = nullptr;
  uint64_t block_count = 0;
  IntrusiveList<Segment> unsettled_segments;
  size_t segment_count = 0;
};

class LayerIndex {
 public:
  struct Group {
    uint64_t block_count = 0;
    std::map<LayerId, LayerSummary> layers;
  };

  // Precondition: the segment is empty.
  void add_segment(Segment& segment) {
    TWINBLOCK_CHECK(segment.layer == nullptr && segment.is_empty());
    Group& group = groups_[segment.id.group_id];
    segment.layer = &group.layers[segment.id.layer_id];
    segment.layer->group_block_count = &group.block_count;
    ++segment.layer->segment_count;
  }
  void remove_segment(Segment& segment) {
    set_block_count(segment, 0);
    segment.unlink();
    if (--std::exchange(segment.layer, nullptr)->segment_count > 0) return;
    const auto group = groups_.find(segment.id.group_id);
    group->second.layers.erase(segment.id.layer_id);
    if (group->second.layers.empty()) groups_.erase(group);
  }
  // Call after a change of its block count or its unsettled runs.
  static void update_segment(Segment& segment) {
    if (segment.layer == nullptr) return;
    if (segment.unsettled.is_empty()) {
      segment.unlink();
    } else if (!segment.is_linked()) {
      segment.layer->unsettled_segments.push_back(segment);
    }
    set_block_count(segment, std::min<uint64_t>(segment.get_block_count_bound(), kMaxSegmentBlockCount));
  }

  const Group& get_group(GroupId group_id) const {
    static const Group kEmptyGroup;
    const auto group = groups_.find(group_id);
    return group == groups_.end() ? kEmptyGroup : group->second;
  }
  // In order of their layers and indexes.
  std::vector<const Segment*> list_unsettled_segments(GroupId group_id,
                                                      std::optional<LayerId> layer_id) const {
    std::vector<const Segment*> segments;
    const auto& layers = get_group(group_id).layers;
    const auto [first, end] =
        layer_id ? layers.equal_range(*layer_id) : std::pair(layers.begin(), layers.end());
    for (auto layer = first; layer != end; ++layer) {
      for (const Segment& segment : layer->second.unsettled_segments) segments.push_back(&segment);
    }
    std::ranges::sort(segments, {}, [](const Segment* segment) {
      return std::pair(segment->id.layer_id, segment->id.index);
    });
    return segments;
  }

 private:
  static void set_block_count(Segment& segment, uint32_t block_count) {
    const uint64_t change = uint64_t{block_count} - std::exchange(segment.indexed_block_count, block_count);
    if (change == 0) return;
    segment.layer->block_count += change;
    *segment.layer->group_block_count += change;
  }

  std::map<GroupId, Group> groups_;
};

}  // namespace twinblock::store
