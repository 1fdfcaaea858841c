#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>

#include "base/bytes.h"
#include "base/status.h"
#include "io/task.h"

namespace twinblock {

struct DriveWrite {
  uint64_t offset_bytes = 0;
  ByteSpan data;
};

// E7: checksums of identifiers that survive a reboot, and that a copy of the drive's content does not
// inherit.
struct HardwareIds {
  uint32_t medium_id = 0;
  uint32_t host_id = 0;
  // For an encrypted drive. A copy inherits its medium_id, but not the id of the device below the encryption.
  std::optional<uint32_t> backing_medium_id;
  std::string luks_uuid;  // Identifies its key. Neither a checksum nor unique among copies.
};

// A file or block device. Offsets, sizes and buffer addresses are multiples of get_alignment_bytes().
// Concurrent operations are unordered. A power loss keeps any subset of the 512-byte sectors that are not yet
// durable. Buffers stay valid until completion or cancellation. Cancellation never blocks: the operation may
// still take effect, but only before those that start later.
class Drive {
 public:
  virtual ~Drive() = default;

  virtual const std::string& get_path() const = 0;
  virtual uint64_t get_size_bytes() const = 0;
  virtual HardwareIds get_hardware_ids() const = 0;
  // 512 or 4,096.
  virtual uint32_t get_alignment_bytes() const = 0;
  // The smallest write that needs no read-modify-write in the device. At least get_alignment_bytes().
  virtual uint32_t get_preferred_write_bytes() const { return get_alignment_bytes(); }
  // Whether IO is a copy on the calling thread, so that a large operation delays every other task.
  virtual bool is_inline() const { return false; }
  // Whether the first write to a range may also change file system metadata, which makes it slower.
  virtual bool has_unwritten_extents() const { return true; }
  // Whether all of its space was allocated before it was opened, so that using more of it costs nothing.
  virtual bool is_preallocated() const { return false; }
  // An estimate of how much more allocate() can back, as of its last call or the last refresh.
  virtual uint64_t get_growth_limit_bytes() const { return UINT64_MAX; }
  // Does not wait for the result.
  virtual void refresh_growth_limit() {}

  virtual Task<Status> read(uint64_t offset_bytes, MutableByteSpan data) = 0;
  // The same, but bypasses any cache of the host.
  virtual Task<Status> read_uncached(uint64_t offset_bytes, MutableByteSpan data) {
    return read(offset_bytes, data);
  }
  // Returns the first offset from `offset_bytes` on that is not in a hole of a sparse file, or the size.
  virtual Task<uint64_t> find_next_data(uint64_t offset_bytes) { co_return offset_bytes; }
  // These bytes, and no others, are durable on completion.
  virtual Task<Status> write_durably(uint64_t offset_bytes, ByteSpan data) = 0;
  // Readable on completion, and durable after a later sync(). The writes must not overlap.
  virtual Task<Status> write(std::span<const DriveWrite> writes) = 0;
  // Makes every completed write durable. After a failure those writes may be lost, whatever later calls
  // return.
  virtual Task<Status> sync() = 0;
  // Backs the range of a sparse file with space, so that writes to it cannot fail with kNoSpace.
  virtual Task<Status> allocate(uint64_t offset_bytes, uint64_t size_bytes) = 0;
  // Returns the space of the range to the file system or device, unless the drive is a preallocated file. Its
  // content becomes undefined.
  virtual Task<Status> deallocate(uint64_t offset_bytes, uint64_t size_bytes) = 0;
  // Gives up any exclusive claim on the medium once the running operations have completed. Later ones may
  // fail.
  virtual void close() {}
};

}  // namespace twinblock
