// The drive as an open store uses it: counts the IO, and fails permanently after a failed write or once
// nearly all of it is unreadable.
#pragma once

#include <boost/container/small_vector.hpp>
#include <functional>
#include <optional>

#include "io/drive.h"
#include "io/task_scope.h"
#include "store/disk_format.h"

namespace twinblock::store {

using SectorList = boost::container::small_vector<Sector, 4>;

enum class CachePolicy : uint8_t { kAllow, kBypass };

class StoreDrive {
 public:
  struct Counters {
    uint64_t read_count = 0;
    uint64_t read_bytes = 0;
    uint64_t written_bytes = 0;
  };

  // `get_used_limit` returns the offset in bytes from which the drive has never been used.
  StoreDrive(Environment& environment, Drive& drive, std::function<uint64_t()> get_used_limit,
             std::function<void()> on_failure)
      : environment_(environment),
        drive_(drive),
        get_used_limit_(std::move(get_used_limit)),
        on_failure_(std::move(on_failure)),
        reads_(environment) {}

  const std::string& get_path() const { return drive_.get_path(); }
  const Counters& get_counters() const { return counters_; }
  const Status& get_failure() const { return failure_; }
  std::optional<TimePoint> get_oldest_io_start() const;
  // Background work uses small batches on an inline drive to bound the delay, and large ones elsewhere to
  // hide it.
  bool is_inline() const { return drive_.is_inline(); }
  bool has_unwritten_extents() const { return drive_.has_unwritten_extents(); }
  bool is_preallocated() const { return drive_.is_preallocated(); }
  uint64_t get_growth_limit_bytes() const { return drive_.get_growth_limit_bytes(); }
  void refresh_growth_limit() { drive_.refresh_growth_limit(); }

  // Reads 4 KiB at each sector, in parallel. A block that stays unreadable is returned as zeros, for the
  // caller's checksum to reject. Cancellation does not wait for the drive.
  Task<Buffer> read_blocks(SectorList sectors, CachePolicy policy = CachePolicy::kAllow);
  // These three bypass the host's cache, and their errors do not fail the store.
  Task<Status> read_uncached(uint64_t offset_bytes, MutableByteSpan data);
  // Reads 4 KiB until `is_intact` accepts them. Empty if a few attempts fail.
  Task<Buffer> reread_block(Sector sector, std::function<bool(ByteSpan)> is_intact);
  Task<Buffer> reread_block(const HashedEntry& extent);
  Task<Status> write_durably(uint64_t offset_bytes, ByteSpan data);
  // In parallel.
  Task<Status> write_durably(std::span<const DriveWrite> writes);
  Task<Status> write(std::span<const DriveWrite> writes);
  Task<Status> sync();
  // Errors of these two do not fail the store.
  Task<Status> allocate(uint64_t offset_bytes, uint64_t size_bytes);
  Task<Status> deallocate(uint64_t offset_bytes, uint64_t size_bytes);
  // Returns the first failure, or success if there is none and `status` is success.
  Status record_result(const Status& status);

 private:
  struct OutstandingIo : AutoUnlinkHook {
    explicit OutstandingIo(StoreDrive& drive) : start(drive.environment_.get_time()) {
      drive.outstanding_.push_back(*this);
    }
    TimePoint start;
  };
  struct ReadBatch;

  Task<Status> retry_read(uint64_t offset_bytes, MutableByteSpan block);
  Task<bool> is_superblock_readable();
  Task<bool> has_readable_zones();
  Task<> read_into_batch(std::shared_ptr<ReadBatch> batch, Sector sector, MutableByteSpan data,
                         CachePolicy policy);
  Task<> write_part_durably(DriveWrite write);
  Task<Status> track_io(Task<Status> io);

  Environment& environment_;
  Drive& drive_;
  std::function<uint64_t()> get_used_limit_;
  std::function<void()> on_failure_;
  Counters counters_;
  Status failure_;
  IntrusiveList<OutstandingIo> outstanding_;
  TaskScope reads_;
};

}  // namespace twinblock::store
