#include "store/map/page_reader.h"

#include <spdlog/spdlog.h>

#include "base/checksum.h"
#include "base/simulation_hooks.h"

namespace twinblock::store {

bool PageReader::is_intact(const Leaf& leaf, std::span<const MapEntry> extents) const {
  if (compute_crc32c(std::as_bytes(extents)) != leaf.checksum) return false;
  uint32_t end_block = leaf.first_block;
  for (const MapEntry& extent : extents) {
    if (!extent.is_valid(geometry_) || extent.get_first_block() < end_block) return false;
    end_block = extent.get_end_block();
  }
  return end_block == leaf.end_block;
}

Task<> PageReader::load_pages(SegmentId segment, std::vector<Leaf> leaves) {
  SectorList sectors;
  for (const Leaf& leaf : leaves) sectors.push_back(leaf.get_sector());
  Buffer pages = co_await drive_.read_blocks(std::move(sectors));
  const auto get_extents = [&](size_t index) {
    return std::span(reinterpret_cast<const MapEntry*>(pages.data() + index * kBlockSize),
                     leaves[index].extent_count);
  };
  // The next checkpoint makes the damage permanent, so one bad read is no proof.
  std::vector<bool> are_intact(leaves.size());
  for (size_t index = 0; index < leaves.size(); ++index) {
    const Leaf& leaf = leaves[index];
    are_intact[index] = is_intact(leaf, get_extents(index));
    if (are_intact[index] || needs_rewrite(leaf)) continue;
    const Buffer page = co_await reread_page(leaf);
    std::ranges::copy(ByteSpan(page), pages.begin() + index * kBlockSize);
    are_intact[index] = is_intact(leaf, get_extents(index));
  }
  for (size_t index = leaves.size(); index-- > 0;) {
    const Leaf& leaf = leaves[index];
    if (retained_pages_.contains(leaf.get_sector())) continue;
    if (are_intact[index] && !is_damaged(leaf)) {
      cache_.insert(leaf.get_sector(), get_extents(index));
      continue;
    }
    const BlockRange range{segment, static_cast<uint32_t>(leaf.first_block),
                           static_cast<uint32_t>(leaf.end_block - leaf.first_block)};
    if (drive_.get_failure().is_ok() && damaged_sectors_.insert(leaf.get_sector()).second) {
      mark_coverage("store_map_page_damaged");
      spdlog::error("drive {}: the map page at offset {} is damaged; {} blocks of volume {} are suspect",
                    drive_.get_path(), get_offset_bytes(leaf.get_sector()), range.block_count,
                    to_integer(segment.volume_id));
      on_damage_(range);
    }
    const MapEntry suspect = MapEntry::from_run(
        {.first_block = range.first_block, .block_count = range.block_count, .flags = kRunSuspect});
    cache_.insert(leaf.get_sector(), {&suspect, 1});
  }
}

Task<Buffer> PageReader::reread_page(const Leaf& leaf) {
  return drive_.reread_block(leaf.get_sector(), leaf.checksum, leaf.extent_count * sizeof(MapEntry));
}

Task<bool> PageReader::verify_cached_page(Leaf leaf) {
  const std::span<const MapEntry> cached_extents = find_page(leaf);
  if (cached_extents.empty() || needs_rewrite(leaf)) co_return true;
  std::vector<MapEntry> extents(cached_extents.begin(), cached_extents.end());
  if (!(co_await reread_page(leaf)).empty() || needs_rewrite(leaf)) co_return true;
  spdlog::warn("drive {}: the map page at offset {} is damaged, and is rewritten from memory",
               drive_.get_path(), get_offset_bytes(leaf.get_sector()));
  retained_pages_.emplace(leaf.get_sector(), std::move(extents));
  co_return false;
}

void PageReader::add_written_page(const Leaf& leaf, std::span<const MapEntry> extents) {
  damaged_sectors_.erase(leaf.get_sector());
  retained_pages_.erase(leaf.get_sector());
  cache_.insert(leaf.get_sector(), extents);
}

}  // namespace twinblock::store
