#include "store/partial_read.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/simulation_hooks.h"

namespace twinblock::store {

Task<Result<std::vector<size_t>>> read_intact_sectors(Drive& drive, uint64_t offset_bytes,
                                                      MutableByteSpan data) {
  const size_t sector_size = drive.get_alignment_bytes();
  std::vector<size_t> unreadable_offsets;
  for (std::vector<MutableByteSpan> parts(1, data); !parts.empty();) {
    const MutableByteSpan part = parts.back();
    parts.pop_back();
    const size_t offset = part.data() - data.data();
    const Status status = co_await drive.read_uncached(offset_bytes + offset, part);
    if (status.is_ok()) continue;
    if (const size_t half_size = part.size() / sector_size / 2 * sector_size; half_size > 0) {
      parts.push_back(part.subspan(half_size));
      parts.push_back(part.first(half_size));
      continue;
    }
    const size_t unreadable_bytes = unreadable_offsets.size() * sector_size;
    if (unreadable_bytes == kMaxUnreadableBytes) {
      if (!(co_await drive.read_uncached(0, part)).is_ok()) co_return status;
    }
    mark_coverage("store_unreadable_sector");
    if (unreadable_bytes <= kMaxUnreadableBytes)
      spdlog::warn("drive {}: cannot read offset {}: {}", drive.get_path(), offset_bytes + offset, status);
    std::ranges::fill(part, std::byte{});
    unreadable_offsets.push_back(offset);
  }
  co_return unreadable_offsets;
}

}  // namespace twinblock::store
