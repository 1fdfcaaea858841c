#include "tools/bench/workload_plan.h"

#include <algorithm>
#include <cmath>

#include "client/io/attachment.h"

namespace twinblock::bench {
namespace {

constexpr uint64_t kDefaultTotalBytes = 1 << 30;
constexpr uint64_t kMinDefaultVolumeBytes = 1 << 20;
constexpr uint64_t kMaxTrackedBlockCount = uint64_t{1} << 31;
// The default load takes about 3 s to grow sparse drives to their steady size and start space reclaim.
constexpr double kDefaultWarmupSeconds = 4;
constexpr double kMaxIntervalCount = 100'000;

void fill_defaults(Options& options) {
  if (options.warmup_seconds < 0) options.warmup_seconds = std::min(options.seconds, kDefaultWarmupSeconds);
  if (options.node_count == 0) options.node_count = options.client_count;
  options.client_count = std::min(options.client_count, options.node_count);
  options.sharer_count = std::min(options.sharer_count, options.node_count);
  if (options.volume_count == 0) {
    if (options.shared_percent == 100) {
      options.volume_count = (options.node_count + options.sharer_count - 1) / options.sharer_count;
    } else {
      options.volume_count = options.node_count * (options.node_count <= 16 ? 4 : 1);
    }
  }
  if (options.volume_size_bytes == 0) {
    const uint64_t size_bytes =
        std::max(kDefaultTotalBytes / options.volume_count,
                 options.data_size_bytes / options.volume_count + kMinDefaultVolumeBytes);
    options.volume_size_bytes = std::max(size_bytes / kMinDefaultVolumeBytes * kMinDefaultVolumeBytes,
                                         std::bit_ceil(options.block_size_bytes));
  }
}

uint64_t get_volume_data_bytes(const Options& options) {
  return options.data_size_bytes == 0 ? options.volume_size_bytes
                                      : options.data_size_bytes / options.volume_count;
}

Status validate_sizes(const Options& options) {
  if (options.block_size_bytes == 0 || options.block_size_bytes % kSectorSize != 0 ||
      options.block_size_bytes > std::min(kMaxIoSizeBytes, options.volume_size_bytes)) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "--block-size is {}; it must be a positive multiple of {}, at most {} and at most --volume-size",
        options.block_size_bytes, kSectorSize, kMaxIoSizeBytes);
  }
  const uint64_t volume_data_bytes = get_volume_data_bytes(options);
  if (volume_data_bytes < options.block_size_bytes || volume_data_bytes > options.volume_size_bytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--data-size gives each of {} volumes {} bytes; that must be from --block-size ({}) to "
                      "--volume-size ({})",
                      options.volume_count, volume_data_bytes, options.block_size_bytes,
                      options.volume_size_bytes);
  }
  if (volume_data_bytes / options.block_size_bytes > kMaxTrackedBlockCount / options.volume_count) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "--data-size, by default --volumes times --volume-size, exceeds {} blocks of --block-size",
        kMaxTrackedBlockCount);
  }
  if (options.seconds / options.interval_seconds * options.client_count > kMaxIntervalCount) {
    return make_error(ErrorCode::kInvalidArgument, "--seconds times --clients exceeds {} times --interval",
                      kMaxIntervalCount);
  }
  return {};
}

}  // namespace

std::string WorkloadPlan::get_node_name(uint32_t node_index) const {
  return fmt::format("{}-node-{}", name_prefix, node_index + 1);
}

Result<WorkloadPlan> create_workload_plan(Options options, uint64_t seed) {
  fill_defaults(options);
  TWINBLOCK_RETURN_IF_ERROR(validate_sizes(options));
  WorkloadPlan plan{
      .options = options,
      .working_set = {get_volume_data_bytes(options), options.volume_size_bytes, options.block_size_bytes},
      .name_prefix = fmt::format("bench-{:08x}", seed >> 32),
      .data_seed = seed};

  uint64_t shared_count = 0;
  uint64_t next_exclusive_node = 0;
  std::vector<bool> has_volume(options.node_count);
  double total_weight = 0;
  for (uint32_t index = 0; index < options.volume_count; ++index) {
    PlannedVolume volume{.name = fmt::format("{}-{}", plan.name_prefix, index + 1)};
    volume.is_shared =
        static_cast<double>(shared_count) < std::round((index + 1) * options.shared_percent / 100);
    // Shared volumes cover the nodes backwards, so that few volumes still reach every node.
    for (uint64_t sharer = 0; volume.is_shared && sharer < options.sharer_count; ++sharer) {
      const uint64_t position = shared_count * options.sharer_count + sharer;
      volume.node_indexes.push_back(options.node_count - 1 - position % options.node_count);
    }
    if (volume.is_shared) {
      ++shared_count;
    } else {
      volume.node_indexes.push_back(next_exclusive_node++ % options.node_count);
    }
    for (const uint32_t node_index : volume.node_indexes) has_volume[node_index] = true;
    const uint32_t rank = index / options.node_count + 1;
    volume.weight = options.distribution == Distribution::kZipf ? 1.0 / rank : 1.0;
    total_weight += volume.weight;
    plan.volumes.push_back(std::move(volume));
  }
  if (const auto idle_count = std::count(has_volume.begin(), has_volume.end(), false); idle_count > 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--volumes {} leaves {} of {} nodes without a volume; raise it, or use --mode shared "
                      "with more --sharers",
                      options.volume_count, idle_count, options.node_count);
  }
  for (PlannedVolume& volume : plan.volumes) volume.weight /= total_weight;
  return plan;
}

}  // namespace twinblock::bench
