#include "store/map/map_page.h"

#include <cstring>

#include "base/checksum.h"

namespace twinblock::store {

Buffer encode_map_page(std::span<const HashedEntry> extents, Leaf& leaf) {
  TWINBLOCK_CHECK(extents.size() <= kHashedEntriesPerPage);
  Buffer bytes(extents.size() * (sizeof(MapEntry) + sizeof(uint32_t)) + sizeof(uint32_t));
  const MutableByteSpan entries = MutableByteSpan(bytes).first(extents.size() * sizeof(MapEntry));
  const MutableByteSpan hashes =
      MutableByteSpan(bytes).subspan(entries.size(), extents.size() * sizeof(uint32_t));
  for (size_t index = 0; index < extents.size(); ++index) {
    std::memcpy(entries.data() + index * sizeof(MapEntry), &extents[index], sizeof(MapEntry));
    std::memcpy(hashes.data() + index * sizeof(uint32_t), &extents[index].hash, sizeof(uint32_t));
  }
  leaf.checksum = compute_crc32c(entries);
  std::ranges::copy(get_object_bytes(compute_crc32c(hashes, leaf.checksum)), bytes.end() - sizeof(uint32_t));
  return bytes;
}

MapPage decode_map_page(const Geometry& geometry, const Leaf& leaf, ByteSpan bytes) {
  const size_t count = leaf.extent_count;
  if (compute_crc32c(bytes.first(count * sizeof(MapEntry))) != leaf.checksum) return {};
  const ByteSpan hashes = bytes.subspan(count * sizeof(MapEntry));
  const size_t hash_bytes = count * sizeof(uint32_t);
  const bool has_hashes =
      count <= kHashedEntriesPerPage && compute_crc32c(hashes.first(hash_bytes), leaf.checksum) ==
                                            load_object<uint32_t>(hashes.subspan(hash_bytes));
  // Earlier releases pad the extents with zeros.
  MapPage page{.is_intact = has_hashes ||
                            std::ranges::all_of(hashes, [](std::byte byte) { return byte == std::byte{}; })};
  page.extents.reserve(count);
  uint32_t end_block = leaf.first_block;
  for (size_t index = 0; index < count; ++index) {
    const auto extent = load_object<MapEntry>(bytes.subspan(index * sizeof(MapEntry)));
    if (!extent.is_valid(geometry) || extent.get_first_block() < end_block) return {};
    end_block = extent.get_end_block();
    page.extents.push_back(
        {extent, has_hashes ? load_object<uint32_t>(hashes.subspan(index * sizeof(uint32_t))) : 0});
  }
  if (end_block != leaf.end_block) return {};
  return page;
}

}  // namespace twinblock::store
