#pragma once

#include <array>
#include <atomic>

#include "base/bytes.h"
#include "client/io/io_context.h"
#include "client/queues/optional_mutex.h"

namespace twinblock {

// The blocks that the latest partial writes of an exclusive attachment produced. Nobody else writes the
// volume, so the next partial write to one of them needs no read: an append to a log takes one round trip.
//
// An entry holds an acknowledged version, and is dropped before a higher sequence of its block is assigned.
// So every failed write that may still be in the network is below it. Reads never use it, because they must
// find out about a fence. Each caller holds a local lock on its blocks.
class WrittenBlockCache {
 public:
  explicit WrittenBlockCache(bool is_shared_by_queues = false) : mutex_(is_shared_by_queues) {}

  // Removes the entry of `block` and returns its bytes, or an empty buffer.
  Buffer take_block(const BlockRange& block, Epoch salvage_epoch) {
    const std::lock_guard lock(mutex_);
    const auto entry = std::ranges::find(entries_, block, &Entry::block);
    if (entry == entries_.end()) return {};
    Entry removed = std::exchange(*entry, {});
    return removed.salvage_epoch == salvage_epoch ? std::move(removed.data) : Buffer();
  }
  void add_block(const BlockRange& block, Buffer data, Epoch salvage_epoch) {
    const std::lock_guard lock(mutex_);
    is_empty_ = false;
    auto entry = std::ranges::find(entries_, BlockRange{}, &Entry::block);
    if (entry == entries_.end()) entry = entries_.begin() + eviction_count_++ % entries_.size();
    *entry = {block, std::move(data), salvage_epoch};
  }
  void invalidate_range(const BlockRange& range) {
    if (is_empty_) return;  // Spares the queues a common mutex while they write only whole blocks.
    const std::lock_guard lock(mutex_);
    for (Entry& entry : entries_) {
      if (is_overlapping(entry.block, range)) entry = {};
    }
    if (std::ranges::all_of(entries_, [](const Entry& entry) { return entry.data.empty(); }))
      is_empty_ = true;
  }

 private:
  struct Entry {
    BlockRange block;
    Buffer data;
    Epoch salvage_epoch{};  // The group's last. The next may return the block to its previous content (R7).
  };

  std::atomic<bool> is_empty_ = true;
  OptionalMutex mutex_;
  std::array<Entry, 4> entries_;
  size_t eviction_count_ = 0;
};

}  // namespace twinblock
