#include "base/checksum.h"

#include <isa-l/crc.h>

#include <climits>

namespace twinblock {

uint32_t compute_crc32c(ByteSpan bytes, uint32_t previous) {
  TWINBLOCK_CHECK(bytes.size() <= INT_MAX);
  if (bytes.empty()) return previous;
  auto* data = reinterpret_cast<unsigned char*>(const_cast<std::byte*>(bytes.data()));
  return ~crc32_iscsi(data, static_cast<int>(bytes.size()), ~previous);
}

}  // namespace twinblock
