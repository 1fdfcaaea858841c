// The stored form of a map page: its extents, their hashes, and a checksum of the hashes.
#pragma once

#include <vector>

#include "store/disk_format.h"

namespace twinblock::store {

// Sets the checksum of `leaf`. Precondition: at most kHashedEntriesPerPage extents.
Buffer encode_map_page(std::span<const HashedEntry> extents, Leaf& leaf);

struct MapPage {
  std::vector<HashedEntry> extents;  // Empty if they are damaged.
  bool is_intact = false;            // If only the hashes are damaged, the extents lack them.
};

MapPage decode_map_page(const Geometry& geometry, const Leaf& leaf, ByteSpan bytes);

}  // namespace twinblock::store
