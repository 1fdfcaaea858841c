#pragma once

#include <array>

#include "base/bytes.h"
#include "client/io/io_context.h"

namespace twinblock {

// The blocks that the latest partial writes of an exclusive attachment produced. Nobody else writes the
// volume, so the next partial write to one of them needs no read: an append to a log takes one round trip.
//
// An entry holds an acknowledged version, and is dropped before a higher sequence of its block is assigned.
// So every failed write that may still be in the network is below it. Reads never use it, because they must
// find out about a fence.
class WrittenBlockCache {
 public:
  // Removes the entry of `block` and returns its bytes, or an empty buffer.
  Buffer take_block(const BlockRange& block, Epoch salvage_epoch) {
    const auto entry = std::ranges::find(entries_, block, &Entry::block);
    if (entry == entries_.end()) return {};
    Entry removed = std::exchange(*entry, {});
    return removed.salvage_epoch == salvage_epoch ? std::move(removed.data) : Buffer();
  }
  void add_block(const BlockRange& block, Buffer data, Epoch salvage_epoch) {
    auto entry = std::ranges::find(entries_, BlockRange{}, &Entry::block);
    if (entry == entries_.end()) entry = entries_.begin() + eviction_count_++ % entries_.size();
    *entry = {block, std::move(data), salvage_epoch};
  }
  void invalidate_range(const BlockRange& range) {
    for (Entry& entry : entries_) {
      if (is_overlapping(entry.block, range)) entry = {};
    }
  }

 private:
  struct Entry {
    BlockRange block;
    Buffer data;
    Epoch salvage_epoch{};  // The group's last. The next may return the block to its previous content (R7).
  };

  std::array<Entry, 4> entries_;
  size_t eviction_count_ = 0;
};

}  // namespace twinblock
