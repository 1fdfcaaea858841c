#include "store/medium_nonce.h"

#include <algorithm>
#include <array>

#include "base/check.h"
#include "base/ids.h"

namespace twinblock {
namespace {

// The label follows the nonce and its complement, in the same sector.
constexpr size_t kLabelOffset = 2 * sizeof(uint64_t);
constexpr size_t kMaxLabelLength = 64;

}  // namespace

Task<Status> write_nonce(Drive& drive, NonceSlot slot, uint64_t nonce, std::string_view label) {
  TWINBLOCK_CHECK(label.size() <= kMaxLabelLength);
  Buffer block(kBlockSize);
  std::ranges::fill(block, std::byte{});
  std::ranges::copy(get_object_bytes(std::array{nonce, ~nonce}), block.begin());
  std::ranges::copy(to_bytes(label), block.begin() + kLabelOffset);
  co_return co_await drive.write_durably(uint64_t{to_integer(slot)} * kBlockSize, block);
}

Task<Result<uint64_t>> read_nonce(Drive& drive, NonceSlot slot) {
  const Result<LabeledNonce> content = co_await read_labeled_nonce(drive, slot);
  if (!content.is_ok()) co_return content.get_status();
  co_return content->nonce;
}

Task<Result<LabeledNonce>> read_labeled_nonce(Drive& drive, NonceSlot slot) {
  Buffer block(kBlockSize);
  TWINBLOCK_CO_RETURN_IF_ERROR(co_await drive.read_uncached(uint64_t{to_integer(slot)} * kBlockSize, block));
  const auto [nonce, complement] = load_object<std::array<uint64_t, 2>>(block);
  LabeledNonce content;
  if (nonce != ~complement) co_return content;
  const std::string_view text = to_text(block).substr(kLabelOffset, kMaxLabelLength);
  const auto is_printable = [](char character) { return character > ' ' && character <= '~'; };
  content.nonce = nonce;
  content.label.assign(text.begin(), std::ranges::find_if_not(text, is_printable));
  co_return content;
}

}  // namespace twinblock
