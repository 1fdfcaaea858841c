#include "platform/security/aes_gcm.h"

#if defined(__x86_64__)
#define LINUX  // Without it, the header does not align gcm_key_data.
#define NO_COMPAT_IMB_API_053
#include <intel-ipsec-mb.h>
#endif

namespace twinblock {
namespace {

const uint8_t* to_octets(const std::byte* bytes) { return reinterpret_cast<const uint8_t*>(bytes); }
uint8_t* to_octets(std::byte* bytes) { return reinterpret_cast<uint8_t*>(bytes); }

}  // namespace

void EvpAesGcm::set_key(const AesKey& key) {
  TWINBLOCK_CHECK(context_ != nullptr &&
                  EVP_EncryptInit_ex(context_.get(), EVP_aes_128_gcm(), nullptr, key.data(), nullptr) == 1);
}

void EvpAesGcm::transform_text(bool is_encrypting, const GcmNonce& nonce, ByteSpan header, ByteSpan input,
                               std::byte* output) {
  EVP_CIPHER_CTX* const context = context_.get();
  int size_bytes = 0;
  TWINBLOCK_CHECK(
      EVP_CipherInit_ex(context, nullptr, nullptr, nullptr, nonce.data(), is_encrypting ? 1 : 0) == 1 &&
      EVP_CipherUpdate(context, nullptr, &size_bytes, to_octets(header.data()),
                       static_cast<int>(header.size())) == 1 &&
      EVP_CipherUpdate(context, to_octets(output), &size_bytes, to_octets(input.data()),
                       static_cast<int>(input.size())) == 1);
}

GcmTag EvpAesGcm::encrypt_in_place(const GcmNonce& nonce, ByteSpan header, MutableByteSpan text) {
  transform_text(true, nonce, header, text, text.data());
  GcmTag tag;
  int size_bytes = 0;
  TWINBLOCK_CHECK(EVP_CipherFinal_ex(context_.get(), tag.data(), &size_bytes) == 1 &&
                  EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG, tag.size(), tag.data()) == 1);
  return tag;
}

bool EvpAesGcm::decrypt(const GcmNonce& nonce, ByteSpan header, ByteSpan input, GcmTag tag,
                        std::byte* output) {
  transform_text(false, nonce, header, input, output);
  int size_bytes = 0;
  return EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_TAG, tag.size(), tag.data()) == 1 &&
         EVP_CipherFinal_ex(context_.get(), tag.data(), &size_bytes) == 1;
}

#if defined(__x86_64__)
namespace {

// The GCM functions use only its table of functions for this processor, so all threads share it.
const IMB_MGR* get_manager() {
  static const IMB_MGR* const kManager = [] {
    IMB_MGR* const manager = alloc_mb_mgr(0);
    TWINBLOCK_CHECK(manager != nullptr && IpsecAesGcm::is_supported());
    // init_mb_mgr_auto() ignores whether the kernel has enabled AVX, and that its AVX2 code uses MOVBE.
    if (__builtin_cpu_supports("x86-64-v4")) {
      init_mb_mgr_avx512(manager);
    } else if (__builtin_cpu_supports("x86-64-v3")) {
      init_mb_mgr_avx2(manager);
    } else {
      init_mb_mgr_sse(manager);
    }
    TWINBLOCK_CHECK(manager->gcm128_enc != nullptr);
    return manager;
  }();
  return kManager;
}

}  // namespace

bool IpsecAesGcm::is_supported() {
  return __builtin_cpu_supports("aes") && __builtin_cpu_supports("pclmul") &&
         __builtin_cpu_supports("x86-64-v2");
}

void IpsecAesGcm::set_key(const AesKey& key) {
  static_assert(sizeof(gcm_key_data) <= sizeof(key_data_) && alignof(gcm_key_data) <= alignof(IpsecAesGcm));
  IMB_AES128_GCM_PRE(get_manager(), key.data(), new (key_data_.data()) gcm_key_data);
}

GcmTag IpsecAesGcm::encrypt_in_place(const GcmNonce& nonce, ByteSpan header, MutableByteSpan text) {
  gcm_context_data context;
  GcmTag tag;
  IMB_AES128_GCM_ENC(get_manager(), reinterpret_cast<gcm_key_data*>(key_data_.data()), &context,
                     to_octets(text.data()), to_octets(text.data()), text.size(), nonce.data(),
                     to_octets(header.data()), header.size(), tag.data(), tag.size());
  return tag;
}

bool IpsecAesGcm::decrypt(const GcmNonce& nonce, ByteSpan header, ByteSpan input, GcmTag tag,
                          std::byte* output) {
  gcm_context_data context;
  GcmTag expected_tag;
  IMB_AES128_GCM_DEC(get_manager(), reinterpret_cast<gcm_key_data*>(key_data_.data()), &context,
                     to_octets(output), to_octets(input.data()), input.size(), nonce.data(),
                     to_octets(header.data()), header.size(), expected_tag.data(), expected_tag.size());
  return CRYPTO_memcmp(tag.data(), expected_tag.data(), tag.size()) == 0;
}
#endif

}  // namespace twinblock
