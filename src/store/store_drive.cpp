#include "store/store_drive.h"

#include <spdlog/spdlog.h>

#include "store/block_hashes.h"

namespace twinblock::store {

// A block that stays unreadable is recorded as damaged, and may be the last copy. Each retry of a bad sector
// can take seconds, so only quick failures are retried more than once.
constexpr uint32_t kMaxReadRetryCount = 4;
constexpr Duration kMaxReadRetryTime = 100ms;

// On a drive with a volatile cache each durable write needs a flush, so more than these share one sync.
constexpr size_t kMaxDurableWriteCount = 4;

constexpr uint32_t kProbeCount = 8;
constexpr uint32_t kMinReadableProbeCount = 2;
// One bad area must not cover the probes of a nearly empty store.
constexpr uint64_t kMinProbedRangeBytes = 16 << 20;

struct StoreDrive::ReadBatch {
  ReadBatch(Environment& environment, size_t size_bytes) : data(size_bytes), completion(environment) {}

  Buffer data;
  size_t outstanding_count = 0;
  WaitQueue completion;
};

std::optional<TimePoint> StoreDrive::get_oldest_io_start() const {
  if (outstanding_.empty()) return std::nullopt;
  return outstanding_.front().start;
}

Task<Buffer> StoreDrive::read_blocks(SectorList sectors, CachePolicy policy) {
  const auto batch = std::make_shared<ReadBatch>(environment_, sectors.size() * kBlockSize);
  for (size_t first = 0, count = 0; first < sectors.size(); first += count) {
    count = count_adjacent_slots({&sectors[first], sectors.size() - first});
    ++batch->outstanding_count;
    const auto data = MutableByteSpan(batch->data).subspan(first * kBlockSize, count * kBlockSize);
    reads_.spawn(read_into_batch(batch, sectors[first], data, policy));
  }
  if (batch->outstanding_count > 0) co_await batch->completion.wait();
  co_return std::move(batch->data);
}

Task<Status> StoreDrive::retry_read(uint64_t offset_bytes, MutableByteSpan block) {
  const TimePoint deadline = environment_.get_time() + kMaxReadRetryTime;
  for (uint32_t retry_count = 1;; ++retry_count) {
    Status status = co_await track_io(drive_.read_uncached(offset_bytes, block));
    if (status.is_ok() || retry_count == kMaxReadRetryCount || environment_.get_time() >= deadline)
      co_return status;
  }
}

Task<Status> StoreDrive::read_uncached(uint64_t offset_bytes, MutableByteSpan data) {
  ++counters_.read_count;
  counters_.read_bytes += data.size();
  return track_io(drive_.read_uncached(offset_bytes, data));
}

Task<Buffer> StoreDrive::reread_block(const HashedEntry& extent) {
  return reread_block(extent.get_sector(),
                      [extent](ByteSpan block) { return is_block_intact(block, extent); });
}

Task<Buffer> StoreDrive::reread_block(Sector sector, std::function<bool(ByteSpan)> is_intact) {
  const TimePoint deadline = environment_.get_time() + kMaxReadRetryTime;
  Buffer block(kBlockSize);
  for (uint32_t count = 0; count < kMaxReadRetryCount && failure_.is_ok(); ++count) {
    const Status status = co_await read_uncached(get_offset_bytes(sector), block);
    if (status.is_ok() && is_intact(block)) co_return block;
    if (environment_.get_time() >= deadline) break;
  }
  co_return Buffer();
}

Task<bool> StoreDrive::is_superblock_readable() {
  Buffer block(kBlockSize);
  for (size_t copy = 0; copy < Superblock::kCopyCount && failure_.is_ok(); ++copy) {
    if ((co_await read_uncached(copy * kBlockSize, block)).is_ok()) co_return true;
  }
  co_return false;
}

Task<bool> StoreDrive::has_readable_zones() {
  const uint64_t range_bytes =
      std::min(std::max(get_used_limit_(), kMinProbedRangeBytes), drive_.get_size_bytes());
  const uint64_t stride_block_count = range_bytes / kBlockSize / (kProbeCount + 1);
  Buffer block(kBlockSize);
  for (uint32_t index = 1, readable_count = 0; index <= kProbeCount && failure_.is_ok(); ++index) {
    const Status status = co_await read_uncached(index * stride_block_count * kBlockSize, block);
    if (status.is_ok() && ++readable_count == kMinReadableProbeCount) co_return true;
  }
  co_return false;
}

Task<> StoreDrive::read_into_batch(std::shared_ptr<ReadBatch> batch, Sector sector, MutableByteSpan data,
                                   CachePolicy policy) {
  std::optional<OutstandingIo> io(std::in_place, *this);
  ++counters_.read_count;
  counters_.read_bytes += data.size();
  Task<Status> read = policy == CachePolicy::kBypass ? drive_.read_uncached(get_offset_bytes(sector), data)
                                                     : drive_.read(get_offset_bytes(sector), data);
  if (!(co_await read).is_ok()) {
    io.reset();  // A series of slow retries is not one hung IO.
    // Each block is retried alone, so that a bad sector or a transient error does not damage its neighbours.
    for (size_t offset = 0; offset < data.size(); offset += kBlockSize) {
      const MutableByteSpan block = data.subspan(offset, kBlockSize);
      const Status status = co_await retry_read(get_offset_bytes(sector) + offset, block);
      if (status.is_ok()) continue;
      spdlog::warn("drive {}: cannot read offset {}: {}", get_path(), get_offset_bytes(sector) + offset,
                   status);
      std::ranges::fill(block, std::byte{});
      // The data of a failed drive must not be recorded as damaged: it may be readable after a restart.
      bool is_usable = co_await is_superblock_readable();
      if (is_usable) is_usable = co_await has_readable_zones();
      if (!is_usable) {
        std::ignore = record_result(status);
        std::ranges::fill(data, std::byte{});
        break;
      }
    }
  }
  if (--batch->outstanding_count == 0) batch->completion.notify_all();
}

Task<Status> StoreDrive::write_durably(uint64_t offset_bytes, ByteSpan data) {
  if (!failure_.is_ok()) co_return failure_;
  const OutstandingIo io(*this);
  counters_.written_bytes += data.size();
  co_return record_result(co_await drive_.write_durably(offset_bytes, data));
}

Task<> StoreDrive::write_part_durably(DriveWrite write) {
  std::ignore = co_await write_durably(write.offset_bytes, write.data);
}

Task<Status> StoreDrive::write_durably(std::span<const DriveWrite> writes) {
  TWINBLOCK_CHECK(!writes.empty());
  if (writes.size() > kMaxDurableWriteCount && !is_inline()) {
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await write(writes));
    co_return co_await sync();
  }
  TaskScope tasks(environment_);
  for (const DriveWrite& part : writes.first(writes.size() - 1)) tasks.spawn(write_part_durably(part));
  std::ignore = co_await write_durably(writes.back().offset_bytes, writes.back().data);
  if (!tasks.is_empty()) co_await tasks.wait_for_all();
  co_return failure_;
}

Task<Status> StoreDrive::write(std::span<const DriveWrite> writes) {
  if (!failure_.is_ok()) co_return failure_;
  for (const DriveWrite& write : writes) counters_.written_bytes += write.data.size();
  co_return record_result(co_await track_io(drive_.write(writes)));
}

Task<Status> StoreDrive::sync() {
  if (!failure_.is_ok()) co_return failure_;
  co_return record_result(co_await track_io(drive_.sync()));
}

Task<Status> StoreDrive::allocate(uint64_t offset_bytes, uint64_t size_bytes) {
  return track_io(drive_.allocate(offset_bytes, size_bytes));
}

Task<Status> StoreDrive::deallocate(uint64_t offset_bytes, uint64_t size_bytes) {
  return track_io(drive_.deallocate(offset_bytes, size_bytes));
}

Task<Status> StoreDrive::track_io(Task<Status> io) {
  const OutstandingIo outstanding(*this);
  co_return co_await io;
}

Status StoreDrive::record_result(const Status& status) {
  if (!status.is_ok() && failure_.is_ok()) {
    failure_ = make_error(ErrorCode::kIoError, "drive {} failed: {}", get_path(), status);
    spdlog::error("{}", failure_);
    on_failure_();
  }
  return failure_;
}

}  // namespace twinblock::store
