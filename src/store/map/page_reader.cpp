#include "store/map/page_reader.h"

#include <spdlog/spdlog.h>

#include "base/simulation_hooks.h"
#include "store/run_hash.h"

namespace twinblock::store {

Task<> PageReader::load_pages(SegmentId segment, std::vector<Leaf> leaves) {
  SectorList sectors;
  for (const Leaf& leaf : leaves) sectors.push_back(leaf.get_sector());
  const Buffer bytes = co_await drive_.read_blocks(std::move(sectors));
  // The next checkpoint makes the damage permanent, so one bad read is no proof.
  std::vector<MapPage> pages;
  for (const Leaf& leaf : leaves) {
    pages.push_back(
        decode_map_page(geometry_, leaf, ByteSpan(bytes).subspan(pages.size() * kBlockSize, kBlockSize)));
    if (pages.back().is_intact || needs_rewrite(leaf)) continue;
    if (MapPage page = co_await reread_page(leaf); !page.extents.empty()) pages.back() = std::move(page);
  }
  for (size_t index = leaves.size(); index-- > 0;) {
    const Leaf& leaf = leaves[index];
    if (retained_pages_.contains(get_page_key(leaf))) continue;
    if (!pages[index].extents.empty() && !is_damaged(leaf)) {
      cache_.insert(get_page_key(leaf), pages[index].extents);
      continue;
    }
    const BlockRange range{segment, static_cast<uint32_t>(leaf.first_block),
                           static_cast<uint32_t>(leaf.end_block - leaf.first_block)};
    if (drive_.get_failure().is_ok() && damaged_pages_.insert(get_page_key(leaf)).second) {
      mark_coverage("store_map_page_damaged");
      spdlog::error("drive {}: the map page at offset {} is damaged; {} blocks of volume {} are suspect",
                    drive_.get_path(), get_offset_bytes(leaf.get_sector()), range.block_count,
                    to_integer(segment.namespace_id));
      on_damage_(range);
    }
    const HashedEntry suspect{
        MapEntry::from_run(encode_lost_page({range.first_block, range.block_count, leaf.digest}))};
    cache_.insert(get_page_key(leaf), {&suspect, 1});
  }
}

Task<MapPage> PageReader::reread_page(Leaf leaf) {
  MapPage best_page;
  const auto is_intact = [&](ByteSpan bytes) {
    if (MapPage page = decode_map_page(geometry_, leaf, bytes); !page.extents.empty())
      best_page = std::move(page);
    return best_page.is_intact;
  };
  co_await drive_.reread_block(leaf.get_sector(), is_intact);
  co_return best_page;
}

Task<bool> PageReader::verify_cached_page(Leaf leaf) {
  const std::span<const HashedEntry> cached_extents = find_page(leaf);
  if (leaf.is_inline() || cached_extents.empty() || needs_rewrite(leaf)) co_return true;
  std::vector<HashedEntry> extents(cached_extents.begin(), cached_extents.end());
  if ((co_await reread_page(leaf)).is_intact || needs_rewrite(leaf)) co_return true;
  spdlog::warn("drive {}: the map page at offset {} is damaged, and is rewritten from memory",
               drive_.get_path(), get_offset_bytes(leaf.get_sector()));
  retained_pages_.emplace(get_page_key(leaf), std::move(extents));
  co_return false;
}

void PageReader::add_written_page(const Leaf& leaf, std::span<const HashedEntry> extents) {
  const uint64_t key = to_integer(get_page_key(leaf));
  const auto erase_earlier_pages = [key](auto& pages) {
    pages.erase(pages.lower_bound(PageKey{key & ~kPageKeyChecksumMask}),
                pages.upper_bound(PageKey{key | kPageKeyChecksumMask}));
  };
  erase_earlier_pages(damaged_pages_);
  erase_earlier_pages(retained_pages_);
  cache_.insert(get_page_key(leaf), extents);
}

}  // namespace twinblock::store
