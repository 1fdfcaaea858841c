#include "manager/health/drive_load.h"

namespace twinblock::manager {
namespace {

constexpr uint32_t kSaturatedPercent = 80;
// Half of a 1 Gbit/s link.
constexpr uint64_t kHeavyBytesPerSecond = 64'000'000;
// Below a link of 50 Mbit/s.
constexpr uint64_t kMinBulkBytesPerSecond = 3'000'000;
// The mirror of a full link has about the same rate and can have no queue, and the rates are sampled apart.
constexpr double kFullLinkTrafficFraction = 0.7;

uint64_t get_traffic(const Drive& drive) { return drive.report.traffic_bytes_per_second(); }

uint64_t get_traffic(const Shard& shard) {
  uint64_t bytes_per_second = 0;
  for (const Drive* drive : shard.drives) bytes_per_second += get_traffic(*drive);
  return bytes_per_second;
}

uint64_t get_traffic(const Target& target) {
  uint64_t bytes_per_second = 0;
  for (const auto& [index, shard] : target.shards) bytes_per_second += get_traffic(*shard);
  return bytes_per_second;
}

const Drive* find_busiest_peer(const ClusterState& state, const Drive& drive) {
  const Drive* busiest_peer = nullptr;
  for (const auto& [key, peer] : state.placeable_drives) {
    if (peer->target != drive.target &&
        (busiest_peer == nullptr || get_traffic(*peer) > get_traffic(*busiest_peer)))
      busiest_peer = peer;
  }
  return busiest_peer;
}

}  // namespace

bool is_shard_saturated(const Shard& shard) {
  return shard.heartbeat.busy_percent() >= kSaturatedPercent || shard.heartbeat.has_handshake_backlog();
}

bool is_shard_busy(const ClusterState& state, const Shard& shard) {
  const uint64_t traffic = get_traffic(shard);
  return is_shard_saturated(shard) ||
         (traffic >= kHeavyBytesPerSecond && std::ranges::none_of(state.shards, [&](const auto& entry) {
            return entry.second.target != shard.target && get_traffic(entry.second) >= traffic;
          }));
}

std::vector<const Target*> list_bulk_io_targets(const ClusterState& state) {
  double max_traffic = 0;
  for (const auto& [name, target] : state.targets)
    max_traffic = std::max(max_traffic, static_cast<double>(get_traffic(target)));
  std::vector<const Target*> targets;
  for (const auto& [name, target] : state.targets) {
    const uint64_t traffic = get_traffic(target);
    uint64_t small_io_traffic = 0;  // One block and the fixed cost of each request.
    for (const auto& [index, shard] : target.shards)
      small_io_traffic += (shard->reads_per_second + shard->writes_per_second) * 2 * kBlockSize;
    if (traffic >= small_io_traffic + std::max(kMinBulkBytesPerSecond, traffic / 4) &&
        static_cast<double>(traffic) >= kFullLinkTrafficFraction * max_traffic)
      targets.push_back(&target);
  }
  return targets;
}

bool has_most_traffic(const ClusterState& state, const Drive& drive) {
  const Drive* peer = find_busiest_peer(state, drive);
  return get_traffic(drive) >= kHeavyBytesPerSecond &&
         (peer == nullptr || get_traffic(drive) > get_traffic(*peer));
}

bool is_drive_busy(const ClusterState& state, const Drive& drive) {
  const Drive* peer = find_busiest_peer(state, drive);
  return has_most_traffic(state, drive) ||
         (peer != nullptr && get_traffic(*peer) > 0 &&
          get_traffic(drive) * peer->report.commit_busy_percent() >= kSaturatedPercent * get_traffic(*peer));
}

}  // namespace twinblock::manager
