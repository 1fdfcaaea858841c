// Writes the slots of a checkpoint in batches. A failure is recorded in the drive.
#pragma once

#include <vector>

#include "store/pacer.h"

namespace twinblock::store {

class SlotWriter {
 public:
  SlotWriter(StoreState& state, Pacer& pacer) : state_(state), pacer_(pacer) {}

  // The space budget guarantees a slot. If there is none, the store fails and the result is sector 0.
  Sector allocate_slot(SlotUse use);
  // Pads `bytes` with zeros to a slot.
  void add_page(Sector sector, ByteSpan bytes);
  // Copies the block without verifying it: its checksum stays in the map, and a read detects any damage.
  void add_copy(Sector source, Sector destination);

  bool is_empty() const { return page_sectors_.empty() && copy_sources_.empty(); }
  bool is_batch_full() const;
  // Afterwards all that was added is readable.
  Task<> flush();

 private:
  Task<> write_blocks(std::span<const Sector> sectors, ByteSpan blocks);
  size_t get_batch_size() const;

  StoreState& state_;
  Pacer& pacer_;
  std::vector<Sector> page_sectors_;
  Buffer pages_;
  std::vector<Sector> copy_sources_;
  std::vector<Sector> copy_destinations_;
  std::vector<DriveWrite> writes_;
};

}  // namespace twinblock::store
