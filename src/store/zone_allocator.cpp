#include "store/zone_allocator.h"

#include <spdlog/spdlog.h>

#include "base/simulation_hooks.h"

namespace twinblock::store {
namespace {

// Slots leave this many zones to the log, as long as there are holes.
constexpr uint32_t kMinFreeZoneCount = 4;
// The smallest log reserve, and the zones that are kept for repairs.
constexpr uint32_t kKeptBackedZoneCount = 40;

uint32_t count_slots(const SlotBitmap& bitmap) {
  uint32_t count = 0;
  for (const uint64_t word : bitmap) count += std::popcount(word);
  return count;
}

uint32_t find_clear_slot(const SlotBitmap& bitmap) {
  size_t index = 0;
  while (bitmap[index] == UINT64_MAX) ++index;
  return index * 64 + std::countr_one(bitmap[index]);
}

}  // namespace

uint32_t ZoneAllocator::Zone::count_used_slots() const { return count_slots(used_slots); }

uint32_t ZoneAllocator::get_slot_index(Sector sector) const {
  return (get_offset_bytes(sector) & (geometry_.zone_size_bytes - 1)) / kBlockSize;
}

ZoneAllocator::Zone& ZoneAllocator::get_restored_zone(uint32_t zone) {
  if (zone >= zones_.size()) zones_.resize(zone + 1);
  return zones_[zone];
}

bool ZoneAllocator::restore_zone(const CheckpointZone& saved) {
  if (!geometry_.is_valid_zone(saved.zone)) return false;
  Zone& zone = get_restored_zone(saved.zone);
  if (zone.state != ZoneState::kUnbacked) return false;
  zone.used_slots = saved.used_slots;
  zone.has_unaligned_block = saved.has_unaligned_block != 0;
  const uint32_t used_count = zone.count_used_slots();
  zone.state = used_count == 0          ? ZoneState::kFree
               : saved.is_log_zone != 0 ? ZoneState::kLog
                                        : ZoneState::kSlots;
  SlotBitmap all_slots = zone.used_slots;
  for (uint32_t slot = 0; slot < geometry_.get_slots_per_zone(); slot += 64) {
    all_slots[slot / 64] |= UINT64_MAX >> (64 - std::min(geometry_.get_slots_per_zone(), 64U));
  }
  return count_slots(all_slots) == geometry_.get_slots_per_zone();
}

bool ZoneAllocator::restore_slot(Sector sector) {
  Zone& zone = get_restored_zone(geometry_.get_zone(sector));
  if (zone.state == ZoneState::kLog) return false;
  zone.state = ZoneState::kSlots;
  set_slot(zone.used_slots, get_slot_index(sector));
  return true;
}

bool ZoneAllocator::restore_tail_zone(uint32_t zone_index) {
  if (!geometry_.is_valid_zone(zone_index)) return false;
  Zone& zone = get_restored_zone(zone_index);
  if (zone.state == ZoneState::kSlots || zone.state == ZoneState::kLogTail) return false;
  zone.state = ZoneState::kLogTail;
  tail_zones_.push_back(zone_index);
  return true;
}

bool ZoneAllocator::restore_unaligned_block(Sector sector) {
  unaligned_blocks_.insert(sector);
  return geometry_.is_valid_block(sector) && to_integer(sector) % kSectorsPerBlock != 0;
}

void ZoneAllocator::finish_restore() {
  std::erase_if(unaligned_blocks_, [&](Sector sector) { return get_state(sector) != ZoneState::kSlots; });
  // The file may have become sparse since the checkpoint, so every free zone is backed again before its use.
  // Those that had space go first, because that succeeds on a full file system.
  for (uint32_t index = zones_.size() - 1; index > 0; --index) {
    Zone& zone = zones_[index];
    if (zone.state == ZoneState::kUnbacked) unbacked_zones_.push_back(index);
    if (zone.state == ZoneState::kFree && is_pinned(index)) zone.state = ZoneState::kLog;
    if (zone.state == ZoneState::kFree) {
      zone.state = ZoneState::kUnbacked;
      formerly_backed_zones_.insert(index);
    }
    if (zone.state == ZoneState::kSlots) add_slot_zone(index);
  }
  unbacked_zones_.insert(unbacked_zones_.end(), formerly_backed_zones_.rbegin(),
                         formerly_backed_zones_.rend());
  untried_zone_count_ = unbacked_zones_.size();
}

Task<bool> ZoneAllocator::back_zone(bool should_write_zeros) {
  const auto permit = co_await backing_lock_.acquire();
  if (!has_unbacked_zone()) co_return false;
  if (unbacked_zones_.empty()) {
    unbacked_zones_.push_back(zones_.size());
    zones_.emplace_back();
  }
  uint32_t zone = unbacked_zones_.back();
  Status status = co_await drive_.allocate(geometry_.get_zone_offset(zone), geometry_.zone_size_bytes);
  // After a restart any of these zones may still have its space, so each is tried once.
  while (!status.is_ok() && untried_zone_count_ > 0) {
    --untried_zone_count_;
    unbacked_zones_.pop_back();
    unbacked_zones_.push_front(zone);
    zone = unbacked_zones_.back();
    status = co_await drive_.allocate(geometry_.get_zone_offset(zone), geometry_.zone_size_bytes);
  }
  if (!status.is_ok() && !is_backing_exhausted_) {
    mark_coverage("store_file_system_full");
    spdlog::warn("drive {} cannot grow: {}", drive_.get_path(), status);
  }
  is_backing_exhausted_ = !status.is_ok();
  if (is_backing_exhausted_) co_return false;
  if (initialize_zone_) co_await initialize_zone_(zone);
  if (should_write_zeros) {
    Buffer zeros(geometry_.zone_size_bytes);
    std::ranges::fill(zeros, std::byte{});
    const DriveWrite write{geometry_.get_zone_offset(zone), zeros};
    std::ignore = co_await drive_.write({&write, 1});
  }
  unbacked_zones_.pop_back();
  formerly_backed_zones_.erase(zone);
  free_zone(zone);
  co_return true;
}

Task<> ZoneAllocator::allocate_used_zone(uint32_t zone) {
  const auto permit = co_await backing_lock_.acquire();
  if (zones_[zone].state == ZoneState::kUnbacked) co_return;
  std::ignore = co_await drive_.allocate(geometry_.get_zone_offset(zone), geometry_.zone_size_bytes);
}

Task<> ZoneAllocator::unback_zone() {
  const auto permit = co_await backing_lock_.acquire();
  uint32_t zone = 0;
  if (!formerly_backed_zones_.empty()) {
    zone = formerly_backed_zones_.extract(std::prev(formerly_backed_zones_.end())).value();
  } else if (!free_zones_.empty()) {
    zone = unbacked_zones_.emplace_back(take_free_zone(ZoneState::kUnbacked));
  } else {
    co_return;
  }
  // A drive that cannot deallocate merely keeps the space.
  std::ignore = co_await drive_.deallocate(geometry_.get_zone_offset(zone), geometry_.zone_size_bytes);
}

uint32_t ZoneAllocator::take_free_zone(ZoneState state) {
  TWINBLOCK_CHECK(!free_zones_.empty());
  const uint32_t zone = free_zones_.back();
  free_zones_.pop_back();
  TWINBLOCK_CHECK(zones_[zone].state == ZoneState::kFree);
  zones_[zone].state = state;
  return zone;
}

void ZoneAllocator::free_zone(uint32_t zone) {
  TWINBLOCK_CHECK(zone != 0 && zones_[zone].state != ZoneState::kFree &&
                  zones_[zone].state != ZoneState::kLogTail);
  if (zones_[zone].state == ZoneState::kEvacuating) evacuating_zones_[zone] = false;
  zones_[zone] = {.state = ZoneState::kFree};
  retained_zones_.erase(zone);
  free_zones_.push_back(zone);
}

uint32_t ZoneAllocator::allocate_log_zone() {
  return tail_zones_.emplace_back(take_free_zone(ZoneState::kLogTail));
}

uint32_t ZoneAllocator::find_reclaimable_slot_zone() const {
  const auto& zones = zones_by_hole_count_[to_integer(SlotUse::kData)];
  const auto entry = std::find_if(zones.rbegin(), zones.rend(), [&](const auto& candidate) {
    const auto block =
        unaligned_blocks_.lower_bound(get_sector_at(geometry_.get_zone_offset(candidate.second)));
    return zones_[candidate.second].evacuation_retry_time == TimePoint() &&
           (block == unaligned_blocks_.end() || geometry_.get_zone(*block) != candidate.second);
  });
  return entry == zones.rend() ? 0 : entry->second;
}

void ZoneAllocator::mark_evacuating(uint32_t zone) {
  if (zones_[zone].state == ZoneState::kSlots) {
    const uint32_t hole_count = get_zone_hole_count(zones_[zone]);
    zones_by_hole_count_[to_integer(zones_[zone].use)].erase({hole_count, zone});
    hole_count_ -= hole_count;
    --slot_zone_count_;
  } else {
    TWINBLOCK_CHECK(zones_[zone].state == ZoneState::kLog);
  }
  zones_[zone].state = ZoneState::kEvacuating;
  evacuating_zones_.resize(zones_.size());
  evacuating_zones_[zone] = true;
  retained_zones_.erase(zone);
}

void ZoneAllocator::retain_block(Sector sector, TimePoint retry_time) {
  retained_blocks_[sector] = retry_time;
  retained_zones_[geometry_.get_zone(sector)].push_back(sector);
}

void ZoneAllocator::retain_remaining_blocks(TimePoint retry_time) {
  const uint32_t slot_count = geometry_.get_slots_per_zone();
  for (uint32_t index = 1; index < evacuating_zones_.size(); ++index) {
    for (uint32_t slot = 0; evacuating_zones_[index] && slot < slot_count; ++slot) {
      if (!is_slot_set(zones_[index].used_slots, slot)) continue;
      // Only the slot in which the block starts is known.
      const bool may_be_unaligned = zones_[index].has_unaligned_block && slot + 1 < slot_count;
      retain_block(get_sector_at(geometry_.get_zone_offset(index) + slot * kBlockSize +
                                 (may_be_unaligned ? kSectorSize : 0)),
                   retry_time);
    }
  }
}

void ZoneAllocator::cancel_incomplete_evacuations() {
  for (const auto& [sector, retry_time] : std::exchange(retained_blocks_, {})) {
    const uint32_t index = geometry_.get_zone(sector);
    Zone& zone = zones_[index];
    if (std::exchange(zone.state, ZoneState::kLog) == ZoneState::kEvacuating) zone.used_slots = {};
    evacuating_zones_[index] = false;
    zone.evacuation_retry_time = std::max(zone.evacuation_retry_time, retry_time);
    add_log_reference(sector);
  }
}

void ZoneAllocator::pin_zones(std::span<const Sector> sectors) {
  pinned_zones_.clear();
  const uint32_t max_count =
      is_backing_exhausted_ ? get_backed_zone_count() / 256 : geometry_.log_zone_count / 8;
  for (const Sector sector : sectors) {
    if (pinned_zones_.size() < max_count) pinned_zones_.insert(geometry_.get_zone(sector));
  }
}

void ZoneAllocator::truncate_tail() {
  for (; tail_zones_.size() > 2; tail_zones_.pop_front()) {
    Zone& zone = zones_[tail_zones_.front()];
    zone.state = ZoneState::kLog;
    zone.is_needed_for_replay = true;
  }
}

// The log keeps twice its reserve, or a similar share of a file that cannot grow.
bool ZoneAllocator::can_add_slot_zone() const {
  const uint32_t backed_count = get_backed_zone_count();
  const uint32_t kept_count = std::max(backed_count / 16, std::min(backed_count / 4, kKeptBackedZoneCount));
  if (is_backing_exhausted_ && slot_zone_count_ + kept_count >= backed_count) return false;
  return slot_zone_count_ + 1 + 2 * geometry_.log_zone_count < geometry_.zone_count;
}

uint32_t ZoneAllocator::open_slot_zone(SlotUse use) {
  const uint32_t slots_per_zone = geometry_.get_slots_per_zone();
  const bool can_take_zone = get_free_zone_count() > kMinFreeZoneCount && can_add_slot_zone() &&
                             (use == SlotUse::kMetadata || !should_fill_holes_);
  auto& own_zones = zones_by_hole_count_[to_integer(use)];
  auto& other_zones = zones_by_hole_count_[1 - to_integer(use)];
  // Scattered holes cost one device write each, so they are filled only when space is short.
  const bool is_mostly_free = !own_zones.empty() && own_zones.rbegin()->first >= slots_per_zone / 2;
  if (is_mostly_free || (!can_take_zone && hole_count_ > 0)) {
    auto& zones = own_zones.empty() ? other_zones : own_zones;
    if (zones.empty()) return std::exchange(open_slot_zones_[1 - to_integer(use)], 0);
    return zones.extract(std::prev(zones.end())).value().second;
  }
  if (free_zones_.empty()) return 0;
  ++slot_zone_count_;
  hole_count_ += slots_per_zone;
  const uint32_t zone = take_free_zone(ZoneState::kSlots);
  zones_[zone].use = use;
  return zone;
}

std::optional<Sector> ZoneAllocator::allocate_slot(SlotUse use) {
  uint32_t& open_zone = open_slot_zones_[to_integer(use)];
  if (open_zone == 0) open_zone = open_slot_zone(use);
  if (open_zone == 0) return std::nullopt;
  Zone& zone = zones_[open_zone];
  const uint32_t slot = find_clear_slot(zone.reserved_slots);
  TWINBLOCK_CHECK(zone.state == ZoneState::kSlots && slot < geometry_.get_slots_per_zone());
  set_slot(zone.reserved_slots, slot);
  set_slot(zone.used_slots, slot);
  ++zone.reserved_count;
  --hole_count_;
  const Sector sector = get_sector_at(geometry_.get_zone_offset(open_zone) + slot * kBlockSize);
  if (get_zone_hole_count(zone) == 0) open_zone = 0;
  return sector;
}

void ZoneAllocator::add_log_reference(Sector sector) {
  TWINBLOCK_CHECK(get_state(sector) != ZoneState::kUnbacked && get_state(sector) != ZoneState::kFree);
  set_slot(zones_[geometry_.get_zone(sector)].used_slots, get_slot_index(sector));
}

void ZoneAllocator::remove_reference(Sector sector) {
  if (get_state(sector) == ZoneState::kUnbacked) return;
  const uint32_t slot = get_slot_index(sector);
  zones_[geometry_.get_zone(sector)].used_slots[slot / 64] &= ~(uint64_t{1} << slot % 64);
}

void ZoneAllocator::mark_reference(std::vector<SlotBitmap>& references, Sector sector) const {
  const uint32_t zone = geometry_.get_zone(sector);
  if (zone < references.size()) set_slot(references[zone], get_slot_index(sector));
}

void ZoneAllocator::remove_unmarked_references(const std::vector<SlotBitmap>& references) {
  for (uint32_t zone = 1; zone < references.size(); ++zone) {
    SlotBitmap& used_slots = zones_[zone].used_slots;
    std::ranges::transform(used_slots, references[zone], used_slots.begin(), std::bit_and());
  }
}

SlotBitmap ZoneAllocator::collect_needed_slots(uint32_t zone) {
  SlotBitmap slots = zones_[zone].used_slots;
  auto block = unaligned_blocks_.lower_bound(get_sector_at(geometry_.get_zone_offset(zone)));
  while (block != unaligned_blocks_.end() && geometry_.get_zone(*block) == zone) {
    if (is_slot_set(zones_[zone].used_slots, get_slot_index(*block))) {
      set_slot(slots, get_slot_index(*block++) + 1);
    } else {
      block = unaligned_blocks_.erase(block);
    }
  }
  return slots;
}

uint32_t ZoneAllocator::add_slot_zone(uint32_t zone) {
  if (const auto retained = retained_zones_.extract(zone)) {
    for (const Sector sector : retained.mapped()) {
      if (to_integer(sector) % kSectorsPerBlock != 0) unaligned_blocks_.insert(sector);
    }
  }
  ++slot_zone_count_;
  zones_[zone].state = ZoneState::kSlots;
  zones_[zone].reserved_count = geometry_.get_slots_per_zone();
  return release_freed_space(zone);
}

bool ZoneAllocator::try_convert_to_slots(uint32_t index) {
  const Zone& zone = zones_[index];
  if (zone.state != ZoneState::kLog || zone.has_unaligned_block || zone.is_needed_for_replay ||
      !can_add_slot_zone()) {
    return false;
  }
  mark_coverage("store_zone_converted");
  add_slot_zone(index);
  return true;
}

uint32_t ZoneAllocator::release_freed_space(uint32_t index) {
  Zone& zone = zones_[index];
  const uint32_t slots_per_zone = geometry_.get_slots_per_zone();
  // An evacuated zone still counts the blocks of damaged map pages, which nothing refers to any more.
  if (zone.state == ZoneState::kEvacuating ||
      (zone.state == ZoneState::kLog && zone.count_used_slots() == 0 && !is_pinned(index))) {
    free_zone(index);
    return slots_per_zone;
  }
  if (zone.state == ZoneState::kLog) {
    zone.unmerged_count = 0;
    zone.is_needed_for_replay = false;
    if (retained_zones_.contains(index) && can_add_slot_zone()) return add_slot_zone(index);
  }
  if (zone.state != ZoneState::kSlots) return 0;

  const SlotBitmap needed_slots = collect_needed_slots(index);
  const uint32_t used_count = count_slots(needed_slots);
  TWINBLOCK_CHECK(used_count <= zone.reserved_count);
  const uint32_t released_count = zone.reserved_count - used_count;
  if (released_count == 0) return 0;
  zones_by_hole_count_[to_integer(zone.use)].erase({get_zone_hole_count(zone), index});
  std::ranges::replace(open_slot_zones_, index, 0U);
  zone.reserved_slots = needed_slots;
  zone.reserved_count = used_count;
  hole_count_ += released_count;
  if (used_count > 0) {
    zones_by_hole_count_[to_integer(zone.use)].emplace(get_zone_hole_count(zone), index);
  } else {
    hole_count_ -= slots_per_zone;
    --slot_zone_count_;
    free_zone(index);
  }
  return released_count;
}

}  // namespace twinblock::store
