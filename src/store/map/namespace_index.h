// What the periodic tasks of a target need to know of the segments, without visiting them. A drive can have
// 100,000 segments, and a visit of each would stop its shard for many milliseconds.
#pragma once

#include <map>

#include "store/map/segment.h"

namespace twinblock::store {

// The segments of one namespace in one group.
struct NamespaceSummary {
  uint64_t* group_block_count = nullptr;
  uint64_t block_count = 0;
  IntrusiveList<Segment> unsettled_segments;
  size_t segment_count = 0;
};

class NamespaceIndex {
 public:
  struct Group {
    uint64_t block_count = 0;
    std::map<NamespaceId, NamespaceSummary> namespaces;
  };

  // Precondition: the segment is empty.
  void add_segment(Segment& segment) {
    TWINBLOCK_CHECK(segment.summary == nullptr && segment.is_empty());
    Group& group = groups_[segment.id.group_id];
    segment.summary = &group.namespaces[segment.id.namespace_id];
    segment.summary->group_block_count = &group.block_count;
    ++segment.summary->segment_count;
  }
  void remove_segment(Segment& segment) {
    set_block_count(segment, 0);
    segment.unlink();
    if (--std::exchange(segment.summary, nullptr)->segment_count > 0) return;
    const auto group = groups_.find(segment.id.group_id);
    group->second.namespaces.erase(segment.id.namespace_id);
    if (group->second.namespaces.empty()) groups_.erase(group);
  }
  // Call after a change of its block count or its unsettled runs.
  static void update_segment(Segment& segment) {
    if (segment.summary == nullptr) return;
    if (segment.unsettled.is_empty()) {
      segment.unlink();
    } else if (!segment.is_linked()) {
      segment.summary->unsettled_segments.push_back(segment);
    }
    set_block_count(segment, std::min<uint64_t>(segment.get_block_count_bound(), kMaxSegmentBlockCount));
  }

  const Group& get_group(GroupId group_id) const {
    static const Group kEmptyGroup;
    const auto group = groups_.find(group_id);
    return group == groups_.end() ? kEmptyGroup : group->second;
  }
  // In order of their namespaces and indexes.
  std::vector<const Segment*> list_unsettled_segments(GroupId group_id,
                                                      std::optional<NamespaceId> namespace_id) const {
    std::vector<const Segment*> segments;
    const auto& namespaces = get_group(group_id).namespaces;
    const auto [first, end] = namespace_id ? namespaces.equal_range(*namespace_id)
                                           : std::pair(namespaces.begin(), namespaces.end());
    for (auto entry = first; entry != end; ++entry) {
      for (const Segment& segment : entry->second.unsettled_segments) segments.push_back(&segment);
    }
    std::ranges::sort(segments, {}, [](const Segment* segment) {
      return std::pair(segment->id.namespace_id, segment->id.index);
    });
    return segments;
  }

 private:
  static void set_block_count(Segment& segment, uint32_t block_count) {
    const uint64_t change = uint64_t{block_count} - std::exchange(segment.indexed_block_count, block_count);
    if (change == 0) return;
    segment.summary->block_count += change;
    *segment.summary->group_block_count += change;
  }

  std::map<GroupId, Group> groups_;
};

}  // namespace twinblock::store
