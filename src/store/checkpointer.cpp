#include "store/checkpointer.h"

#include "base/simulation_hooks.h"
#include "store/checkpoint_stream.h"
#include "store/map_merger.h"

namespace twinblock::store {

Task<bool> Checkpointer::write_next_checkpoint(bool is_space_short) {
  const LogPosition log_start = state_.log.begin_new_tail();
  state_.zones.truncate_tail();
  const BlockMap::Snapshot snapshot = state_.map.freeze();
  if (!(co_await state_.log.wait_until_durable(log_start.record_sequence - 1)).is_ok()) co_return false;

  pacer_.start({}, state_.budget.get_tail_limit_bytes());
  const std::optional<uint64_t> evacuation_count = co_await select_zones_to_evacuate(is_space_short);
  const uint64_t leaf_count = state_.map.get_leaf_count();
  const uint64_t page_count =
      evacuation_count ? leaf_count : std::min(leaf_count, snapshot.changes.write_count);
  pacer_.start(
      (page_count + snapshot.changes.write_count / kExtentsPerPage) * (2 * kPageCost + kBlockIoCost) +
          evacuation_count.value_or(0) * 2 * kBlockIoCost,
      std::min(state_.budget.get_tail_limit_bytes(), state_.budget.get_log_room_bytes() / 2));

  const uint64_t initial_written_count =
      state_.counters.written_page_count + state_.counters.evacuated_block_count;
  SlotWriter writer(state_, pacer_);
  MapMerger merger(state_, pacer_, writer, evacuation_count.has_value());
  co_await merger.merge_snapshot(snapshot);
  state_.budget.reserved_slot_count = 0;
  if (!state_.drive.get_failure().is_ok()) co_return false;
  std::vector<Sector> sectors = co_await write_checkpoint(state_, pacer_, writer, snapshot.segments);
  if (!(co_await write_superblocks(log_start, sectors.front())).is_ok()) co_return false;

  co_await state_.pins.wait_for_existing_pins();
  const uint64_t released_count = co_await release_freed_space();
  state_.checkpoint_sectors = std::move(sectors);
  state_.budget.metadata_slot_count = state_.map.get_leaf_count() + state_.checkpoint_sectors.size();
  state_.map.finish_snapshot();
  ++state_.counters.checkpoint_count;
  mark_coverage("store_checkpoint");
  co_return released_count >
      state_.counters.written_page_count + state_.counters.evacuated_block_count - initial_written_count;
}

Task<std::optional<uint64_t>> Checkpointer::select_zones_to_evacuate(bool is_space_short) {
  const uint32_t slots_per_zone = state_.geometry.get_slots_per_zone();
  std::vector<std::vector<uint32_t>> zones_by_live_count(slots_per_zone);
  uint64_t live_count = 0;
  uint64_t garbage_count = 0;
  for (uint32_t index = 1; index < state_.zones.get_zone_limit(); ++index) {
    const ZoneAllocator::Zone& zone = state_.zones.get_zone(index);
    const uint32_t zone_live_count =
        std::min<uint32_t>(zone.live_count + zone.unmerged_count, slots_per_zone - 1);
    if (zone.state == ZoneState::kLog && zone_live_count > 0) {
      zones_by_live_count[zone_live_count].push_back(index);
      live_count += zone_live_count;
      garbage_count += slots_per_zone - zone_live_count;
    }
    co_await pacer_.add_work(kExtentCost);
  }

  const bool is_eager = is_space_short || should_inject_fault("store_evacuate_eagerly");
  const uint64_t garbage_limit = is_eager ? 0 : state_.budget.get_garbage_limit(live_count);
  // On a full file system, copying a zone that is nearly all live would take long and gain little.
  const uint32_t max_live_count =
      slots_per_zone - (state_.zones.is_backing_exhausted() ? slots_per_zone / 8 : 1);
  uint64_t limit = state_.budget.get_evacuation_limit();
  // Writes wait for this checkpoint, so it should not move more than they need.
  if (is_space_short) limit = std::min(limit, 4 * state_.budget.get_tail_limit_bytes() / kBlockSize);
  // The next checkpoint should start with room for two tails.
  int64_t missing_count = static_cast<int64_t>(3 * state_.budget.get_tail_limit_bytes() / kBlockSize) -
                          static_cast<int64_t>(state_.budget.get_log_room_bytes() / kBlockSize);
  uint64_t selected_count = 0;
  for (uint32_t count = 1; count <= max_live_count; ++count) {
    for (const uint32_t zone : zones_by_live_count[count]) {
      if ((garbage_count <= garbage_limit && missing_count <= 0) || selected_count + count > limit) break;
      state_.zones.mark_evacuating(zone);
      selected_count += count;
      garbage_count -= slots_per_zone - count;
      missing_count -= slots_per_zone - (selected_count <= state_.zones.get_hole_count() ? 0 : count);
    }
  }
  state_.budget.reserved_slot_count = selected_count;
  if (selected_count == 0) co_return std::nullopt;
  mark_coverage("store_evacuation");
  co_return selected_count;
}

Task<Status> Checkpointer::write_superblocks(const LogPosition& log_start, Sector checkpoint_sector) {
  TWINBLOCK_CO_RETURN_IF_ERROR(co_await state_.log.wait_until_durable(state_.log.get_appended_sequence()));
  TWINBLOCK_CO_RETURN_IF_ERROR(co_await state_.drive.sync());
  ++state_.superblock.generation;
  state_.superblock.log_start = log_start;
  state_.superblock.checkpoint_sector = checkpoint_sector;
  // One after the other, so that one is intact after a crash; and both before any space is reused, so that
  // either can stand in for the other.
  const Buffer bytes = encode_superblock(state_.superblock);
  for (size_t copy = 0; copy < Superblock::kCopyCount; ++copy) {
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await state_.drive.write_durably(copy * kBlockSize, bytes));
  }
  co_return Status();
}

Task<uint64_t> Checkpointer::release_freed_space() {
  // The freed metadata slots must not count twice while they become free.
  state_.budget.metadata_slot_count =
      std::min(state_.budget.metadata_slot_count, state_.map.get_leaf_count());
  uint64_t released_count = 0;
  for (uint32_t zone = state_.zones.get_zone_limit() - 1; zone > 0; --zone) {
    const uint32_t count = state_.zones.release_freed_space(zone);
    released_count += count;
    co_await pacer_.add_work((count > 0 ? 20 : 1) * kExtentCost);
  }
  co_return released_count;
}

}  // namespace twinblock::store
