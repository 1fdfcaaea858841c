#include "store/map/page_reader.h"

#include <spdlog/spdlog.h>

#include "base/checksum.h"
#include "base/simulation_hooks.h"

namespace twinblock::store {

bool PageReader::is_intact(const Leaf& leaf, std::span<const MapEntry> extents) const {
  if (is_damaged(leaf) || compute_crc32c(std::as_bytes(extents)) != leaf.checksum) return false;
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
  const Buffer pages = co_await drive_.read_blocks(std::move(sectors));
  for (size_t index = leaves.size(); index-- > 0;) {
    const Leaf& leaf = leaves[index];
    const std::span extents(reinterpret_cast<const MapEntry*>(pages.data() + index * kBlockSize),
                            leaf.extent_count);
    if (is_intact(leaf, extents)) {
      cache_.insert(leaf.get_sector(), extents);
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

void PageReader::add_written_page(const Leaf& leaf, std::span<const MapEntry> extents) {
  damaged_sectors_.erase(leaf.get_sector());
  cache_.insert(leaf.get_sector(), extents);
}

}  // namespace twinblock::store
