#include "base/checksum.h"

#include <isa-l/crc.h>
#include <isa-l/crc64.h>

#include <climits>

#if defined(__x86_64__)
#include <immintrin.h>
#endif

#include "base/crc64.h"

namespace twinblock {
namespace {

#if defined(__x86_64__)
// For a header, the setup of ISA-L's vector code costs more than the instruction does.
constexpr size_t kMaxScalarBytes = 128;

[[gnu::target("sse4.2")]] uint32_t compute_word_crc32c(ByteSpan bytes, uint32_t previous) {
  uint64_t state = ~previous;
  for (size_t offset = 0; offset < bytes.size(); offset += sizeof(uint64_t))
    state = _mm_crc32_u64(state, load_object<uint64_t>(bytes.subspan(offset, sizeof(uint64_t))));
  return ~state;
}

[[gnu::target("avx")]] void clear_upper_vector_halves() { _mm256_zeroupper(); }
#endif

// The AVX-512 code of ISA-L 2.30 returns without vzeroupper. With the caller's next SSE instruction, that
// triples the cost of a block's checksum (journal/decisions/record-encryption.md).
uint64_t finish_isal_call(uint64_t checksum) {
#if defined(__x86_64__)
  if (__builtin_cpu_supports("avx")) clear_upper_vector_halves();
#endif
  return checksum;
}

// ISA-L 2.30 selects its carry-less CRC-64 code by SSE4.2 alone, and common VM processors lack PCLMULQDQ.
bool supports_vector_crc64() {
#if defined(__x86_64__)
  return __builtin_cpu_supports("pclmul");
#else
  return true;
#endif
}

unsigned char* to_isal_pointer(ByteSpan bytes) {
  return reinterpret_cast<unsigned char*>(const_cast<std::byte*>(bytes.data()));
}

}  // namespace

uint32_t compute_crc32c(ByteSpan bytes, uint32_t previous) {
#if defined(__x86_64__)
  if (bytes.size() <= kMaxScalarBytes && bytes.size() % sizeof(uint64_t) == 0 &&
      __builtin_cpu_supports("sse4.2"))
    return compute_word_crc32c(bytes, previous);
#endif
  TWINBLOCK_CHECK(bytes.size() <= INT_MAX);
  if (bytes.empty()) return previous;
  return ~finish_isal_call(crc32_iscsi(to_isal_pointer(bytes), static_cast<int>(bytes.size()), ~previous));
}

uint64_t compute_normal_crc64(ByteSpan bytes) {
  const auto compute = supports_vector_crc64() ? crc64_jones_norm : crc64_jones_norm_base;
  return finish_isal_call(compute(0, to_isal_pointer(bytes), bytes.size()));
}

uint64_t compute_reflected_crc64(ByteSpan bytes) {
  const auto compute = supports_vector_crc64() ? crc64_jones_refl : crc64_jones_refl_base;
  return finish_isal_call(compute(0, to_isal_pointer(bytes), bytes.size()));
}

}  // namespace twinblock
