#pragma once

#include <compare>
#include <cstdint>

namespace twinblock {

// One state of the manager's metadata.
struct MetadataRevision {
  uint64_t number = 0;
  // Tells equal numbers apart after a backup was restored. 0 at feature level 1.
  uint64_t term_id = 0;

  auto operator<=>(const MetadataRevision&) const = default;
};

}  // namespace twinblock
