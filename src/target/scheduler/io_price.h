// The unit in which a drive is shared: bytes of data, or their equivalent in other work.
#pragma once

#include <cstddef>
#include <cstdint>

namespace twinblock {

constexpr int64_t kRequestPriceBytes = 4096;

constexpr int64_t get_request_price(size_t data_bytes) {
  return kRequestPriceBytes + static_cast<int64_t>(data_bytes);
}
constexpr int64_t get_scan_price(size_t run_count) { return 32 * static_cast<int64_t>(run_count); }

}  // namespace twinblock
