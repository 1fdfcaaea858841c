#include "frontend/nbd/allocation_extents.h"

namespace twinblock {
namespace {

// QEMU asks for one extent of a range of gigabytes. A growing scan keeps the cost near that extent's size.
constexpr uint64_t kFirstScanBytes = 128 << 10;
constexpr uint64_t kScanGrowthFactor = 32;

std::vector<nbd::Extent> make_extents(uint64_t offset_bytes, const BlockStatus& status) {
  std::vector<nbd::Extent> extents;
  const auto add_extent = [&](uint64_t end_bytes, nbd::ExtentState state) {
    if (end_bytes > offset_bytes) extents.push_back({static_cast<uint32_t>(end_bytes - offset_bytes), state});
    offset_bytes = end_bytes;
  };
  for (const ByteRange& range : status.data_ranges) {
    add_extent(range.offset_bytes, nbd::kExtentZeroHole);
    add_extent(range.get_end(), nbd::kExtentData);
  }
  add_extent(status.end_bytes, nbd::kExtentZeroHole);
  return extents;
}

}  // namespace

Task<Status> read_allocation_extents(ExportRequest& bound_request, nbd::Request request, Buffer& output) {
  const bool is_single = (request.flags & nbd::kFlagOneExtent) != 0;
  for (uint64_t scan_bytes = is_single ? kFirstScanBytes : UINT32_MAX;; scan_bytes *= kScanGrowthFactor) {
    const ByteRange range{request.offset_bytes, std::min<uint64_t>(scan_bytes, request.size_bytes)};
    BlockStatus status;
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await bound_request.get_block_status(range, status));
    std::vector<nbd::Extent> extents = make_extents(range.offset_bytes, status);
    if (extents.size() == 1 && status.end_bytes == range.get_end() && range.size_bytes < request.size_bytes)
      continue;
    if (is_single) extents.resize(1);
    output.append(std::as_bytes(std::span(extents)));
    co_return Status();
  }
}

}  // namespace twinblock
