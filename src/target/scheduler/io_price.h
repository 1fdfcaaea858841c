// The unit in which a drive is shared: bytes of data, or their equivalent in other work.
#pragma once

#include <cstddef>
#include <cstdint>
#include <numeric>

namespace twinblock {

constexpr int64_t kRequestPriceBytes = 4096;

constexpr int64_t get_request_price(size_t data_bytes) {
  return kRequestPriceBytes + static_cast<int64_t>(data_bytes);
}
constexpr int64_t get_scan_price(size_t run_count) { return 32 * static_cast<int64_t>(run_count); }

// Of the flows with a backlog.
struct BacklogCounts {
  size_t volume_flow_count;  // Those of one volume.
  size_t volume_count;
  size_t flow_count;
};

// T8: the virtual time that work of a flow of that volume takes. Half of a resource is divided equally among
// the volumes, and half among the flows. The weights of all flows add up to `volume_count`.
constexpr uint64_t get_virtual_duration(size_t cost_bytes, const BacklogCounts& counts) {
  const double weight_by_volume = 1 / static_cast<double>(counts.volume_flow_count);
  const double weight_by_flow =
      static_cast<double>(counts.volume_count) / static_cast<double>(counts.flow_count);
  return static_cast<uint64_t>(static_cast<double>(cost_bytes) /
                               std::midpoint(weight_by_volume, weight_by_flow));
}

}  // namespace twinblock
