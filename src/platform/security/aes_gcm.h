// AES-128-GCM from two libraries, with one interface. See journal/decisions/record-encryption.md.
#pragma once

#include <array>

#include "base/bytes.h"
#include "platform/security/openssl_support.h"

namespace twinblock {

using AesKey = std::array<uint8_t, 16>;
using GcmNonce = std::array<uint8_t, 12>;
using GcmTag = std::array<uint8_t, 16>;

class EvpAesGcm {
 public:
  void set_key(const AesKey& key);
  GcmTag encrypt_in_place(const GcmNonce& nonce, ByteSpan header, MutableByteSpan text);
  // Returns false if `tag` does not match. The content of `output` is then undefined.
  [[nodiscard]] bool decrypt(const GcmNonce& nonce, ByteSpan header, ByteSpan input, GcmTag tag,
                             std::byte* output);

 private:
  void transform_text(bool is_encrypting, const GcmNonce& nonce, ByteSpan header, ByteSpan input,
                      std::byte* output);

  OpensslPointer<EVP_CIPHER_CTX> context_{EVP_CIPHER_CTX_new()};
};

#if defined(__x86_64__)
class IpsecAesGcm {
 public:
  // False on a processor without AES instructions, such as QEMU's default model.
  static bool is_supported();

  IpsecAesGcm() = default;
  IpsecAesGcm(const IpsecAesGcm&) = delete;
  IpsecAesGcm& operator=(const IpsecAesGcm&) = delete;
  ~IpsecAesGcm() { OPENSSL_cleanse(key_data_.data(), key_data_.size()); }

  void set_key(const AesKey& key);
  GcmTag encrypt_in_place(const GcmNonce& nonce, ByteSpan header, MutableByteSpan text);
  [[nodiscard]] bool decrypt(const GcmNonce& nonce, ByteSpan header, ByteSpan input, GcmTag tag,
                             std::byte* output);

 private:
  alignas(64) std::array<std::byte, 1024> key_data_{};  // A gcm_key_data, whose header defines many macros.
};
#endif

}  // namespace twinblock
