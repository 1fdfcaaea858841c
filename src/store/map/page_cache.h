// A bounded least-recently-used cache of verified map pages. Pages never change once they are written.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>

#include "io/environment.h"
#include "store/disk_format.h"

namespace twinblock::store {

class PageCache {
 public:
  explicit PageCache(uint64_t size_bytes) : capacity_(std::max<uint64_t>(size_bytes / kBlockSize, 1)) {}

  uint64_t get_size_bytes() const { return pages_.size() * kBlockSize; }
  uint64_t get_capacity() const { return capacity_; }

  // Returns an empty span on a miss. The result is valid until the cache changes.
  std::span<const HashedEntry> find(Sector sector) {
    const auto found = pages_.find(sector);
    if (found == pages_.end()) return {};
    Page& page = *found->second;
    page.unlink();
    use_order_.push_back(page);
    return {page.extents.data(), page.extent_count};
  }

  // Returns the cached copy.
  std::span<const HashedEntry> insert(Sector sector, std::span<const HashedEntry> extents) {
    erase(sector);
    if (pages_.size() == capacity_) erase(use_order_.front().sector);
    std::unique_ptr<Page> page = spare_page_ ? std::move(spare_page_) : std::make_unique<Page>();
    page->sector = sector;
    page->extent_count = extents.size();
    std::ranges::copy(extents, page->extents.begin());
    use_order_.push_back(*page);
    return {pages_.emplace(sector, std::move(page)).first->second->extents.data(), extents.size()};
  }

  void erase(Sector sector) {
    const auto found = pages_.find(sector);
    if (found == pages_.end()) return;
    spare_page_ = std::move(found->second);
    spare_page_->unlink();
    pages_.erase(found);
  }

 private:
  struct Page : AutoUnlinkHook {
    Sector sector{};
    uint32_t extent_count = 0;
    std::array<HashedEntry, kEntriesPerPage> extents;
  };

  const uint64_t capacity_;
  IntrusiveList<Page> use_order_;
  boost::unordered_flat_map<Sector, std::unique_ptr<Page>> pages_;
  std::unique_ptr<Page> spare_page_;  // A checkpoint replaces each page that it reads, in the same memory.
};

}  // namespace twinblock::store
