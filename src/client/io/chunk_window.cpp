#include "client/io/chunk_window.h"

namespace twinblock {

Task<std::unique_ptr<ChunkWindow::Slot>> ChunkWindow::acquire_slot(GroupId group_id, uint64_t unit_count,
                                                                   TimePoint deadline, uint64_t rank) {
  GroupWindow& group = groups_.try_emplace(group_id, environment_).first->second;
  auto slot = std::make_unique<Slot>();
  slot->group_permit = co_await group.units.acquire(unit_count, deadline, rank);
  if (!slot->group_permit) co_return nullptr;
  if (!group.is_stalled()) {
    Semaphore::Permit permit = co_await common_units_.acquire(unit_count, deadline, rank);
    if (!permit) co_return nullptr;
    if (!group.is_stalled()) slot->common_permit = std::move(permit);
  }
  group.slots.push_back(*slot);
  co_return slot;
}

void ChunkWindow::run_tick() {
  for (auto& [id, group] : groups_) {
    if (!group.slots.empty()) ++group.tick_count;
    if (!group.is_stalled()) continue;
    for (Slot& slot : group.slots) slot.common_permit = {};
  }
}

}  // namespace twinblock
