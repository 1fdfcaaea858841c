#include "client/io/block_map_scan.h"

#include "io/task_errors.h"
#include "io/task_scope.h"

namespace twinblock {
namespace {

// It bounds the reads of one scan to about two for each group.
constexpr uint64_t kMaxScanBytes = uint64_t{kMaxSegmentBlockCount} * kBlockSize;

// Lowers `status.end_bytes` to what the replicas have covered.
Task<Status> scan_segment(AttachmentControl& control, const IoContext& io, BlockRange range,
                          BlockStatus& status, RunList& runs) {
  RunBuffer result;
  TWINBLOCK_CO_RETURN_IF_ERROR(
      co_await control.get_channel(range.segment.group_id).read_nonzero_runs(io, range, result));
  if (result.covered_block_count < range.block_count) {
    const uint64_t end_block =
        control.get_layout().get_volume_block(range.segment, range.first_block + result.covered_block_count);
    status.end_bytes = std::min(status.end_bytes, end_block * kBlockSize);
  }
  runs = std::move(result.runs);
  co_return Status();
}

// A run is contiguous in the volume only within each stripe unit.
void append_run(const VolumeLayout& layout, const SegmentId& segment, const BlockRun& run,
                const ByteRange& prefix, std::vector<ByteRange>& ranges) {
  for (uint32_t block = run.first_block; block < run.get_end_block();) {
    const uint64_t offset_bytes = layout.get_volume_block(segment, block) * kBlockSize;
    if (offset_bytes >= prefix.get_end()) return;
    const uint32_t block_count = std::min<uint32_t>(run.get_end_block() - block,
                                                    kStripeUnitBlockCount - block % kStripeUnitBlockCount);
    const uint64_t start_bytes = std::max(offset_bytes, prefix.offset_bytes);
    const uint64_t end_bytes = std::min(offset_bytes + uint64_t{block_count} * kBlockSize, prefix.get_end());
    ranges.push_back({start_bytes, end_bytes - start_bytes});
    block += block_count;
  }
}

std::vector<ByteRange> merge_ranges(std::vector<ByteRange> ranges) {
  std::ranges::sort(ranges, {}, &ByteRange::offset_bytes);
  std::vector<ByteRange> merged;
  for (const ByteRange& range : ranges) {
    if (merged.empty() || merged.back().get_end() < range.offset_bytes) merged.push_back(range);
    ByteRange& last = merged.back();
    last.size_bytes = std::max(last.size_bytes, range.get_end() - last.offset_bytes);
  }
  return merged;
}

}  // namespace

Task<Result<BlockStatus>> scan_block_maps(AttachmentControl& control, const IoContext& io, ByteRange range) {
  BlockStatus status{.end_bytes = range.offset_bytes + std::min(range.size_bytes, kMaxScanBytes)};
  if (range.size_bytes == 0) co_return status;
  const uint64_t first_block = range.offset_bytes / kBlockSize;
  const std::vector<BlockRange> segments = control.get_layout().locate_segment_ranges(
      first_block, (status.end_bytes + kBlockSize - 1) / kBlockSize - first_block);
  std::vector<RunList> runs(segments.size());
  Status first_error;
  TaskScope tasks(io.get_clock().get_environment());
  for (size_t index = 0; index < segments.size(); ++index)
    tasks.spawn(
        store_first_error(scan_segment(control, io, segments[index], status, runs[index]), first_error));
  co_await tasks.wait_for_all();
  TWINBLOCK_CO_RETURN_IF_ERROR(first_error);

  const ByteRange prefix{range.offset_bytes, status.end_bytes - range.offset_bytes};
  std::vector<ByteRange> ranges;
  for (size_t index = 0; index < segments.size(); ++index) {
    for (const BlockRun& run : runs[index])
      append_run(control.get_layout(), segments[index].segment, run, prefix, ranges);
  }
  status.data_ranges = merge_ranges(std::move(ranges));
  co_return status;
}

}  // namespace twinblock
