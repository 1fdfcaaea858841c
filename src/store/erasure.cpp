#include "store/erasure.h"

#include <algorithm>
#include <array>

#include "base/checksum.h"
#include "base/zero_bytes.h"
#include "io/task_scope.h"
#include "store/disk_format.h"

namespace twinblock {
namespace {

using store::Superblock;

// The copy and the comparison of one chunk occupy the shard's thread for about 30 us.
constexpr uint64_t kErasureChunkBytes = 256 << 10;
constexpr int kErasureQueueDepth = 8;
// A drive is often removed because of bad sectors, so the rest is still erased. Each failure can take as long
// as the timeout of the device.
constexpr int kMaxFailedChunkCount = 64;
constexpr uint64_t kErasureStepBytes = 32 << 20;  // Between two updates of the marker.

struct StoredErasureMarker {
  static constexpr std::array<char, 16> kMagic{"twinblock erase"};
  static constexpr uint32_t kVersion = 1;

  std::array<char, 16> magic = kMagic;
  uint32_t version = kVersion;
  uint32_t checksum = 0;
  uint64_t erased_bytes = 0;
  std::array<char, Superblock::kIdentifierSize> drive_uuid{};
  std::array<char, Superblock::kIdentifierSize> cluster_id{};

  uint32_t compute_checksum() const {
    StoredErasureMarker marker = *this;
    marker.checksum = 0;
    return compute_crc32c(get_object_bytes(marker));
  }
  bool is_valid() const {
    return magic == kMagic && version == kVersion && checksum == compute_checksum() &&
           drive_uuid.back() == 0 && cluster_id.back() == 0 && erased_bytes >= kErasureHeaderBytes &&
           erased_bytes % kSectorSize == 0;
  }
};
static_assert(sizeof(StoredErasureMarker) == 272);

Buffer create_zero_buffer(size_t size_bytes) {
  Buffer bytes(size_bytes);
  std::ranges::fill(bytes, std::byte{});
  return bytes;
}

// Without an identity, the slots of the lease hold foreign data.
Task<Status> write_erasure_marker(Drive& drive, const ErasureMarker& marker) {
  const auto& [drive_uuid, cluster_id] = marker.identity;
  TWINBLOCK_CHECK(std::max(drive_uuid.size(), cluster_id.size()) < Superblock::kIdentifierSize);
  StoredErasureMarker stored{.erased_bytes = marker.erased_bytes};
  std::ranges::copy(drive_uuid, stored.drive_uuid.begin());
  std::ranges::copy(cluster_id, stored.cluster_id.begin());
  stored.checksum = stored.compute_checksum();
  Buffer header =
      create_zero_buffer(drive_uuid.empty() ? kErasureHeaderBytes : Superblock::kCopyCount * kBlockSize);
  for (size_t copy = 0; copy < Superblock::kCopyCount; ++copy)
    std::ranges::copy(get_object_bytes(stored), header.begin() + copy * kBlockSize);
  co_return co_await drive.write_durably(0, header);
}

class RangeEraser {
 public:
  RangeEraser(Environment& environment, Drive& drive, ErasurePacer pace_io)
      : environment_(environment), drive_(drive), pace_io_(std::move(pace_io)) {}

  // The discard only returns the space. Some devices return other bytes than zeros after it, and so does an
  // encrypted one.
  Task<> erase_range(uint64_t start_bytes, uint64_t end_bytes) {
    co_await run_pass(Pass::kOverwrite, start_bytes, end_bytes);
    record_result(co_await drive_.sync());
    if (!failure_.is_ok()) co_return;
    if (should_discard_) std::ignore = co_await drive_.deallocate(start_bytes, end_bytes - start_bytes);
    co_await run_pass(Pass::kVerify, start_bytes, end_bytes);
    if (failure_.is_ok() || !std::exchange(should_discard_, false)) co_return;
    failure_ = {};
    failed_chunk_count_ = 0;
    co_await erase_range(start_bytes, end_bytes);
  }

  const Status& get_first_failure() const { return failure_; }
  bool has_too_many_failures() const { return failed_chunk_count_ >= kMaxFailedChunkCount; }

 private:
  enum class Pass : uint8_t { kOverwrite, kVerify };

  void record_result(Status status) {
    if (!status.is_ok() && failed_chunk_count_++ == 0) failure_ = std::move(status);
  }

  Task<> run_pass(Pass pass, uint64_t start_bytes, uint64_t end_bytes) {
    next_offset_bytes_ = start_bytes;
    TaskScope workers(environment_);
    for (int count = 0; count < kErasureQueueDepth; ++count) workers.spawn(process_chunks(pass, end_bytes));
    co_await workers.wait_for_all();
  }

  Task<> process_chunks(Pass pass, uint64_t end_bytes) {
    while (next_offset_bytes_ < end_bytes && !has_too_many_failures()) {
      const uint64_t offset_bytes = next_offset_bytes_;
      const uint64_t size_bytes = std::min(kErasureChunkBytes, end_bytes - offset_bytes);
      next_offset_bytes_ += size_bytes;
      if (co_await drive_.find_next_data(offset_bytes) >= offset_bytes + size_bytes) continue;
      if (pace_io_) co_await pace_io_(size_bytes);
      auto io = pass == Pass::kOverwrite ? overwrite_chunk(offset_bytes, size_bytes)
                                         : verify_chunk(offset_bytes, size_bytes);
      record_result(co_await io);
    }
  }

  Task<Status> overwrite_chunk(uint64_t offset_bytes, uint64_t size_bytes) {
    const std::array writes{DriveWrite{offset_bytes, ByteSpan(zeros_).first(size_bytes)}};
    co_return co_await drive_.write(writes);
  }

  Task<Status> verify_chunk(uint64_t offset_bytes, uint64_t size_bytes) {
    Buffer buffer(kErasureChunkBytes);
    const MutableByteSpan bytes = MutableByteSpan(buffer).first(size_bytes);
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await drive_.read_uncached(offset_bytes, bytes));
    if (is_all_zero(bytes)) co_return Status();
    co_return make_error(ErrorCode::kIoError, "{} still has data at offset {} after an overwrite with zeros",
                         drive_.get_path(), offset_bytes + count_leading_zero_bytes(bytes));
  }

  Environment& environment_;
  Drive& drive_;
  ErasurePacer pace_io_;
  const Buffer zeros_ = create_zero_buffer(kErasureChunkBytes);
  bool should_discard_ = true;
  uint64_t next_offset_bytes_ = 0;
  int failed_chunk_count_ = 0;
  Status failure_;
};

}  // namespace

Task<std::optional<ErasureMarker>> read_erasure_marker(Drive& drive) {
  Buffer header(Superblock::kCopyCount * kBlockSize);
  if (drive.get_size_bytes() < kErasureHeaderBytes || !(co_await drive.read_uncached(0, header)).is_ok())
    co_return std::nullopt;
  const auto first = load_object<StoredErasureMarker>(header);
  const auto second = load_object<StoredErasureMarker>(ByteSpan(header).subspan(kBlockSize));
  if (!first.is_valid() || !second.is_valid()) co_return std::nullopt;
  co_return ErasureMarker{{first.drive_uuid.data(), first.cluster_id.data()},
                          std::min(first.erased_bytes, second.erased_bytes)};
}

Task<Status> erase_content(Environment& environment, Drive& drive, ErasureMarker& marker,
                           ErasurePacer pace_io) {
  const uint64_t size_bytes = drive.get_size_bytes();
  TWINBLOCK_CHECK(size_bytes >= kErasureHeaderBytes);
  TWINBLOCK_CO_RETURN_IF_ERROR(co_await write_erasure_marker(drive, marker));
  RangeEraser eraser(environment, drive, std::move(pace_io));
  for (ErasureMarker next_marker = marker;
       !next_marker.is_complete(drive) && !eraser.has_too_many_failures();) {
    const uint64_t data_offset_bytes = co_await drive.find_next_data(next_marker.erased_bytes);
    const uint64_t start_bytes = data_offset_bytes - data_offset_bytes % kBlockSize;
    next_marker.erased_bytes =
        std::min(size_bytes, start_bytes - start_bytes % kErasureStepBytes + kErasureStepBytes);
    if (data_offset_bytes < size_bytes) co_await eraser.erase_range(start_bytes, next_marker.erased_bytes);
    if (!eraser.get_first_failure().is_ok()) continue;
    // The caller may report `marker` at any time, so it advances only once the drive has the new one.
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await write_erasure_marker(drive, next_marker));
    marker = next_marker;
  }
  co_return eraser.get_first_failure();
}

}  // namespace twinblock
