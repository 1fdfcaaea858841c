// The parts of an open store that a lookup needs. They neither allocate space nor append to the log.
#pragma once

#include <functional>

#include "store/map/block_map.h"
#include "store/operation_order.h"

namespace twinblock::store {

struct StoreCounters {
  uint64_t written_block_count = 0;
  uint64_t evacuated_block_count = 0;
  uint64_t written_page_count = 0;
  uint64_t checkpoint_count = 0;
  uint64_t space_wait_count = 0;
  uint64_t damaged_block_count = 0;
  uint64_t damaged_page_count = 0;
  uint64_t invalid_slot_count = 0;
};

struct MapState {
  // See StoreDrive for the two functions.
  MapState(Environment& shard, Drive& device, const Geometry& drive_geometry, uint64_t cache_size_bytes,
           std::function<uint64_t()> get_used_limit, std::function<void()> on_failure)
      : environment(shard),
        geometry(drive_geometry),
        drive(shard, device, std::move(get_used_limit), std::move(on_failure)),
        pages(drive, geometry, cache_size_bytes, [this](const BlockRange& range) { report_damage(range); }),
        pins(shard),
        order(shard) {}

  // Also those that no checkpoint has replaced yet.
  std::vector<LostLeaf> list_lost_leaves(GroupId group_id) {
    std::vector<LostLeaf> leaves = map.get_lost_pages().leaves;
    std::erase_if(leaves, [&](const LostLeaf& lost) { return lost.segment.group_id != group_id; });
    for (const Segment* segment : map.list_segments(group_id)) {
      for (const Leaf& leaf : segment->leaves) {
        if (pages.is_damaged(leaf)) leaves.push_back({segment->id, leaf});
      }
    }
    return leaves;
  }

  Environment& environment;
  const Geometry geometry;
  StoreDrive drive;
  PageReader pages;
  BlockMap map;
  AddressPins pins;
  OperationOrder order;
  bool has_unreplaced_damaged_page = false;
  StoreCounters counters;
  std::function<void(GroupId)> damage_callback;

 private:
  bool is_covered_by_overlays(const BlockRange& range) const {
    const Segment* segment = map.find_segment(range.segment);
    for (uint32_t block = range.first_block; block < range.get_end_block();) {
      if (segment == nullptr) return false;
      const HashedEntry* extent = segment->find_unmerged_extent(block);
      if (extent == nullptr) return false;
      block = extent->get_end_block();
    }
    return true;
  }
  void report_damage(const BlockRange& range) {
    ++counters.damaged_page_count;
    has_unreplaced_damaged_page = true;
    map.mark_block_count_inexact();
    // The log has replaced every entry of the page, so no block becomes suspect.
    if (is_covered_by_overlays(range)) return;
    for (Operation* operation : order.list_operations())
      operation->has_damaged_metadata |= operation->overlaps(range);
    if (damage_callback) damage_callback(range.segment.group_id);
  }
};

}  // namespace twinblock::store
