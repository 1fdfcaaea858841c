#include "store/blank_check.h"

#include <algorithm>

#include "base/zero_bytes.h"
#include "store/log_sector.h"
#include "store/medium_nonce.h"
#include "store/space_budget.h"

namespace twinblock {
namespace {

constexpr uint64_t kScanStepBytes = 1 << 20;
// Stores and file systems fill a drive from its start, so the samples thin out towards its end: a drive of
// 4 TB has about 9,400.
constexpr uint64_t kFullyScannedBytes = 256 << 20;
constexpr uint64_t kSampleBytes = 16 << 10;
constexpr uint64_t kSampleDistanceDivisor = 1024;
constexpr uint64_t kProbeOffsetBytes = uint64_t{to_integer(NonceSlot::kFormatCommand)} * kBlockSize;
constexpr uint64_t kNonceBytes = 2 * sizeof(uint64_t);

Task<Status> check_range_blank(Drive& drive, uint64_t offset_bytes, uint64_t size_bytes) {
  const auto geometry = store::compute_geometry(drive.get_size_bytes(), kBlockSize, 0);
  if (!geometry.is_ok())
    co_return make_error(geometry.get_code(), "drive {}: {}", drive.get_path(), geometry.get_status());
  Buffer buffer(std::max<uint64_t>(size_bytes, kBlockSize));  // A smaller Buffer is not aligned.
  const MutableByteSpan bytes =
      MutableByteSpan(buffer).first(std::min(size_bytes, drive.get_size_bytes() - offset_bytes));
  TWINBLOCK_CO_RETURN_IF_ERROR(co_await drive.read_uncached(offset_bytes, bytes));
  if (is_blank_range(bytes, offset_bytes, geometry->zone_size_bytes)) co_return Status();
  co_return make_error(ErrorCode::kAlreadyExists, "drive {} is not blank: it has data at offset {}",
                       drive.get_path(), offset_bytes + count_leading_zero_bytes(bytes));
}

}  // namespace

// A format writes its probe, then stamps the first log record, and then writes the superblocks. The first
// opening stamps the rest of that zone.
bool is_blank_range(MutableByteSpan bytes, uint64_t offset_bytes, uint32_t zone_size_bytes) {
  const auto clear_field = [&](uint64_t field_offset_bytes, size_t size_bytes) {
    if (field_offset_bytes >= offset_bytes && field_offset_bytes - offset_bytes < bytes.size())
      std::ranges::fill(bytes.subspan(field_offset_bytes - offset_bytes, size_bytes), std::byte{});
  };
  clear_field(kProbeOffsetBytes, kNonceBytes);
  const uint64_t stamped_bytes = store::get_record_size({.write_unit_bytes = kBlockSize}, 0);
  for (uint64_t sector_bytes = 0; sector_bytes < stamped_bytes; sector_bytes += kSectorSize)
    clear_field(zone_size_bytes + sector_bytes, sizeof(store::LogSectorHeader::checksum));
  return is_all_zero(bytes);
}

Task<Status> check_no_data(Drive& drive, uint64_t start_bytes) {
  const uint64_t size_bytes = drive.get_size_bytes();
  uint64_t offset_bytes = start_bytes;
  for (uint64_t scanned_bytes = 0; offset_bytes < size_bytes; scanned_bytes += kScanStepBytes) {
    offset_bytes = co_await drive.find_next_data(offset_bytes);
    if (offset_bytes >= size_bytes) break;
    offset_bytes -= offset_bytes % kBlockSize;
    const bool is_sample = scanned_bytes >= kFullyScannedBytes;
    TWINBLOCK_CO_RETURN_IF_ERROR(
        co_await check_range_blank(drive, offset_bytes, is_sample ? kSampleBytes : kScanStepBytes));
    offset_bytes += std::max(kScanStepBytes, is_sample ? offset_bytes / kSampleDistanceDivisor : 0);
    offset_bytes -= offset_bytes % kScanStepBytes;
  }
  // RAID members and GPT disks also have a signature at their end.
  const uint64_t tail_offset_bytes = std::max(start_bytes, size_bytes - std::min(size_bytes, kScanStepBytes));
  if (co_await drive.find_next_data(tail_offset_bytes) >= size_bytes) co_return Status();
  co_return co_await check_range_blank(drive, tail_offset_bytes, kScanStepBytes);
}

Task<Status> check_blank(Environment& environment, Drive& drive) {
  if (co_await drive.find_next_data(0) >= drive.get_size_bytes()) co_return Status();
  TWINBLOCK_CO_RETURN_IF_ERROR(co_await check_no_data(drive, 0));
  // A faulty device can return zeros for every read. One read that returns a new nonce also returns the real
  // superblocks. No store uses the slot of the nonce.
  const uint64_t nonce = environment.get_random()() | 1;
  TWINBLOCK_CO_RETURN_IF_ERROR(co_await write_nonce(drive, NonceSlot::kFormatCommand, nonce));
  Buffer header(store::kMinZoneSize);
  TWINBLOCK_CO_RETURN_IF_ERROR(co_await drive.read_uncached(0, header));
  const bool has_nonce = load_object<uint64_t>(ByteSpan(header).subspan(kProbeOffsetBytes)) == nonce;
  if (has_nonce && is_blank_range(header, 0, store::kMinZoneSize)) co_return Status();
  co_return make_error(ErrorCode::kIoError,
                       "drive {} has read as blank, but does not return what was written at offset {}, so it "
                       "may hold data; check the device",
                       drive.get_path(), kProbeOffsetBytes);
}

}  // namespace twinblock
