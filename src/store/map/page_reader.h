// Loads and verifies map pages.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <vector>

#include "store/map/map_page.h"
#include "store/map/page_cache.h"
#include "store/store_drive.h"

namespace twinblock::store {

class PageReader {
 public:
  using DamageCallback = std::function<void(const BlockRange&)>;

  PageReader(StoreDrive& drive, const Geometry& geometry, uint64_t cache_size_bytes, DamageCallback on_damage)
      : drive_(drive), geometry_(geometry), cache_(cache_size_bytes), on_damage_(std::move(on_damage)) {}

  uint64_t get_cache_size_bytes() const { return cache_.get_size_bytes(); }
  uint64_t get_capacity() const { return cache_.get_capacity(); }
  // Returns an empty span if the page must be loaded. The result is valid until the next call or suspension.
  std::span<const HashedEntry> find_page(const Leaf& leaf) {
    if (leaf.is_inline()) return {&(inline_extent_ = leaf.get_inline_extent()), 1};
    if (!retained_pages_.empty()) [[unlikely]] {
      if (const auto page = retained_pages_.find(get_page_key(leaf)); page != retained_pages_.end())
        return page->second;
    }
    return cache_.find(get_page_key(leaf));
  }
  // Reads the pages in parallel. When it returns, the first is cached. A damaged page is reported once, and
  // reads as one suspect extent.
  Task<> load_pages(SegmentId segment, std::vector<Leaf> leaves);
  // Reads a page from the medium, and records no damage. Returns the best of a few attempts.
  Task<MapPage> reread_page(Leaf leaf);
  bool is_damaged(const Leaf& leaf) const { return damaged_pages_.contains(get_page_key(leaf)); }
  // Reads a cached page from the medium. If it is damaged there, retains the cached copy and returns false.
  Task<bool> verify_cached_page(Leaf leaf);
  bool needs_rewrite(const Leaf& leaf) const {
    return is_damaged(leaf) || retained_pages_.contains(get_page_key(leaf));
  }

  void add_written_page(const Leaf& leaf, std::span<const HashedEntry> extents);
  void evict_page(const Leaf& leaf) { cache_.erase(get_page_key(leaf)); }

 private:
  StoreDrive& drive_;
  const Geometry geometry_;
  PageCache cache_;
  HashedEntry inline_extent_;
  DamageCallback on_damage_;
  std::set<PageKey> damaged_pages_;
  std::map<PageKey, std::vector<HashedEntry>>
      retained_pages_;  // Intact only here, until the sector is reused.
};

}  // namespace twinblock::store
