// A bounded least-recently-used cache of verified map pages. Pages never change once they are written.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>

#include "io/environment.h"
#include "store/disk_format.h"

namespace twinblock::store {

// The sector of a page and a part of its checksum. If two leaves share a slot (see reference_verifier.h), the
// page of one must not stand in for the other.
enum class PageKey : uint64_t {};

constexpr uint64_t kPageKeyChecksumMask = (1 << 24) - 1;

inline PageKey get_page_key(const Leaf& leaf) {
  return PageKey{uint64_t{leaf.sector} << 24 | (leaf.checksum & kPageKeyChecksumMask)};
}

class PageCache {
 public:
  explicit PageCache(uint64_t size_bytes) : capacity_(std::max<uint64_t>(size_bytes / kBlockSize, 1)) {}

  uint64_t get_size_bytes() const { return pages_.size() * kBlockSize; }
  uint64_t get_capacity() const { return capacity_; }

  // Returns an empty span on a miss. The result is valid until the cache changes.
  std::span<const HashedEntry> find(PageKey key) {
    const auto found = pages_.find(key);
    if (found == pages_.end()) return {};
    Page& page = *found->second;
    page.unlink();
    use_order_.push_back(page);
    return {page.extents.data(), page.extent_count};
  }

  // Returns the cached copy.
  std::span<const HashedEntry> insert(PageKey key, std::span<const HashedEntry> extents) {
    erase(key);
    if (pages_.size() == capacity_) erase(use_order_.front().key);
    std::unique_ptr<Page> page = spare_page_ ? std::move(spare_page_) : std::make_unique<Page>();
    page->key = key;
    page->extent_count = extents.size();
    std::ranges::copy(extents, page->extents.begin());
    use_order_.push_back(*page);
    return {pages_.emplace(key, std::move(page)).first->second->extents.data(), extents.size()};
  }

  void erase(PageKey key) {
    const auto found = pages_.find(key);
    if (found == pages_.end()) return;
    spare_page_ = std::move(found->second);
    spare_page_->unlink();
    pages_.erase(found);
  }

 private:
  struct Page : AutoUnlinkHook {
    PageKey key{};
    uint32_t extent_count = 0;
    std::array<HashedEntry, kEntriesPerPage> extents;
  };

  const uint64_t capacity_;
  IntrusiveList<Page> use_order_;
  boost::unordered_flat_map<PageKey, std::unique_ptr<Page>> pages_;
  std::unique_ptr<Page> spare_page_;  // A checkpoint replaces each page that it reads, in the same memory.
};

}  // namespace twinblock::store
