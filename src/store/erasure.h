// Overwrites a drive with zeros. A marker replaces the superblocks first, so no store opens on half-erased
// data, and an interrupted erasure can be recognized and continued. The marker and the lease stay.
#pragma once

#include <functional>
#include <optional>

#include "store/block_store.h"

namespace twinblock {

// The two markers and the slots of medium_nonce.h.
constexpr uint64_t kErasureHeaderBytes = uint64_t{6} * kBlockSize;

struct ErasureMarker {
  DriveIdentity identity;                       // Empty if the content was not a readable store.
  uint64_t erased_bytes = kErasureHeaderBytes;  // The end of the range that is durably zero.

  bool is_complete(const Drive& drive) const { return erased_bytes >= drive.get_size_bytes(); }
};

// Returns nothing unless both copies are intact, because one alone can be beside a superblock that is in use.
Task<std::optional<ErasureMarker>> read_erasure_marker(Drive& drive);

// Awaited before each IO, with its size.
using ErasurePacer = std::function<Task<>(uint64_t size_bytes)>;

// Continues from marker.erased_bytes, which it advances. Skips only the holes of a sparse file, and reads
// everything else back. `pace_io` may be null. Precondition: nothing else writes beyond the lease.
Task<Status> erase_content(Environment& environment, Drive& drive, ErasureMarker& marker,
                           ErasurePacer pace_io);

}  // namespace twinblock
