// The slots that a scan of the map has found in use.
#pragma once

#include <set>
#include <vector>

#include "store/disk_format.h"

namespace twinblock::store {

class SlotReferences {
 public:
  explicit SlotReferences(const Geometry& geometry) : geometry_(geometry) {}

  // Ignores sector 0, which an inline leaf has.
  void add_reference(Sector sector) {
    const uint32_t zone = geometry_.get_zone(sector);
    if (zone == 0) return;
    if (zone >= slots_by_zone_.size()) slots_by_zone_.resize(zone + 1);
    const uint32_t slot = geometry_.get_slot_index(sector);
    if (is_slot_set(slots_by_zone_[zone], slot)) shared_slots_.insert(get_slot_start(sector));
    set_slot(slots_by_zone_[zone], slot);
  }

  uint32_t get_zone_limit() const { return slots_by_zone_.size(); }
  SlotBitmap get_slots(uint32_t zone) const {
    return zone < slots_by_zone_.size() ? slots_by_zone_[zone] : SlotBitmap{};
  }
  // Those with more than one reference.
  const std::set<Sector>& get_shared_slots() const { return shared_slots_; }

 private:
  Geometry geometry_;
  std::vector<SlotBitmap> slots_by_zone_;
  std::set<Sector> shared_slots_;
};

}  // namespace twinblock::store
