#include "base/crc64.h"

#include <gtest/gtest.h>

#include <vector>

namespace twinblock {
namespace {

// Drives store these checksums, so every processor must compute the same ones.
TEST(Crc64Test, MatchesTheBitwiseDefinition) {
  constexpr uint64_t kNormalPolynomial = 0xad93d23594c935a9;
  constexpr uint64_t kReflectedPolynomial = 0x95ac9329ac4bc9b5;
  uint64_t normal_state = UINT64_MAX;
  uint64_t reflected_state = UINT64_MAX;
  for (std::vector<std::byte> bytes; bytes.size() < 4096;) {
    const auto value = static_cast<uint8_t>(bytes.size() * 37 + 1);
    bytes.push_back(std::byte{value});
    normal_state ^= uint64_t{value} << 56;
    reflected_state ^= value;
    for (int bit = 0; bit < 8; ++bit) {
      normal_state = (normal_state << 1) ^ ((normal_state >> 63) * kNormalPolynomial);
      reflected_state = (reflected_state >> 1) ^ ((reflected_state & 1) * kReflectedPolynomial);
    }
    ASSERT_EQ(compute_normal_crc64(bytes), ~normal_state) << bytes.size();
    ASSERT_EQ(compute_reflected_crc64(bytes), ~reflected_state) << bytes.size();
  }
}

}  // namespace
}  // namespace twinblock
