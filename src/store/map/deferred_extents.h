// The extents of one segment that checkpoints save in their stream, until enough have accumulated to make a
// merge into the map pages worthwhile.
#pragma once

#include <algorithm>
#include <vector>

#include "store/disk_format.h"

namespace twinblock::store {

// Only a checkpoint changes them. Their data has zone references, and so has the data that they replace in
// the map pages. Each is one block with data, except in a segment that the running checkpoint is about to
// merge.
class DeferredExtents {
 public:
  // As EntryMap::Cursor.
  class Cursor {
   public:
    explicit Cursor(std::span<const HashedEntry> extents) : extents_(extents) {}
    bool is_valid() const { return !extents_.empty(); }
    bool starts_before(uint32_t block) const {
      return is_valid() && extents_.front().get_first_block() < block;
    }
    const HashedEntry& operator*() const { return extents_.front(); }
    const HashedEntry* operator->() const { return extents_.data(); }
    void advance() { extents_ = extents_.subspan(1); }

   private:
    std::span<const HashedEntry> extents_;
  };

  // The entry_kind of an extent with data whose block a checkpoint has found settled. The version that it
  // replaces in its map page is then obsolete.
  static constexpr uint8_t kSettledKind = 1;
  static bool is_settled(const MapEntry& extent) { return extent.entry_kind == kSettledKind; }

  DeferredExtents() = default;
  // Precondition: they are sorted and disjoint.
  explicit DeferredExtents(std::vector<HashedEntry> extents) : extents_(std::move(extents)) {}

  bool is_empty() const { return extents_.empty(); }
  size_t get_size() const { return extents_.size(); }
  std::span<const HashedEntry> get_extents() const { return extents_; }
  // Returns the first extent that ends after `block`.
  Cursor find(uint32_t block) const {
    return Cursor({std::ranges::upper_bound(extents_, block, {}, &MapEntry::get_end_block), extents_.end()});
  }

 private:
  std::vector<HashedEntry> extents_;
};

}  // namespace twinblock::store
