#include "store/medium_nonce.h"

#include <algorithm>
#include <array>

#include "base/ids.h"

namespace twinblock {

Task<Status> write_nonce(Drive& drive, NonceSlot slot, uint64_t nonce) {
  Buffer block(kBlockSize);
  std::ranges::fill(block, std::byte{});
  std::ranges::copy(get_object_bytes(std::array{nonce, ~nonce}), block.begin());
  co_return co_await drive.write_durably(uint64_t{to_integer(slot)} * kBlockSize, block);
}

Task<Result<uint64_t>> read_nonce(Drive& drive, NonceSlot slot) {
  Buffer block(kBlockSize);
  TWINBLOCK_CO_RETURN_IF_ERROR(co_await drive.read_uncached(uint64_t{to_integer(slot)} * kBlockSize, block));
  const auto [nonce, complement] = load_object<std::array<uint64_t, 2>>(block);
  co_return nonce == ~complement ? nonce : 0;
}

}  // namespace twinblock
