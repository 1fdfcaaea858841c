// R7: a record may be written together with its data if it has the previous hash of each sector that the data
// changes. Recovery then tells an unwritten sector, which still has that hash, from a damaged one.
//
// A hash must describe what a power loss would leave. So the drive is synced before the slots of new write
// zones are read, and a change of those zones discards all hashes: a checkpoint may write the slots of a
// former one.
#pragma once

#include <deque>

#include "io/task_scope.h"
#include "store/block_hashes.h"
#include "store/zone_allocator.h"

namespace twinblock::store {

// Reads the next slots of the write zones in the background.
class PreviousHashReader {
 public:
  PreviousHashReader(Environment& environment, StoreDrive& drive, const ZoneAllocator& zones)
      : environment_(environment), drive_(drive), zones_(zones), reads_(environment) {}

  void start_reads();
  // Call for each slot that a write takes. The hash of a sector that `data` leaves unchanged is 0. Empty if
  // the slot has not been read, or if the content of a changed sector would prove nothing.
  std::optional<SectorHashes> take_hashes(Sector slot, ByteSpan data);

 private:
  struct SlotContent {
    Sector slot;
    bool is_read = false;
    uint8_t uniform_sector_mask = 0;  // All bytes are equal, as damage or a discard can leave them.
    SectorHashes hashes{};
  };

  Task<> read_slots(SectorList slots);
  Task<> read_adjacent_slots(std::span<const Sector> slots);
  void erase_outdated_hashes();

  Environment& environment_;
  StoreDrive& drive_;
  const ZoneAllocator& zones_;
  std::deque<SlotContent> contents_;  // Of the slots that writes take next, in that order.
  uint64_t zone_generation_ = 0;      // Of the write zones to which contents_ belongs.
  uint64_t synced_zone_generation_ = 0;
  TaskScope reads_;
};

}  // namespace twinblock::store
