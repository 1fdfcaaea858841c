#pragma once

#include <boost/endian/conversion.hpp>

#include "platform/security/aes_gcm.h"
#include "platform/security/tls_record_cipher.h"

namespace twinblock {

enum class TlsContentType : uint8_t { kAlert = 21, kHandshake = 22, kApplicationData = 23 };

// HKDF-Expand-Label of RFC 8446, section 7.1, with SHA-256 and an empty context. `output` may be `secret`.
void expand_secret(const TrafficSecret& secret, std::string_view label, std::span<uint8_t> output);

// The key and the record sequence of one direction. `Aead` is a class of aes_gcm.h.
template <typename Aead>
class TrafficKey {
 public:
  explicit TrafficKey(const TrafficSecret& secret) : secret_(secret) { derive_key(); }
  TrafficKey(const TrafficKey&) = delete;
  TrafficKey& operator=(const TrafficKey&) = delete;
  ~TrafficKey() { OPENSSL_cleanse(secret_.data(), secret_.size()); }

  uint64_t get_record_count() const { return record_count_; }
  void update_key() {
    expand_secret(secret_, "traffic upd", secret_);
    derive_key();
  }

  // From `record_offset` on, `output` has space for a header, then the content, its type and any padding.
  void seal_record(Buffer& output, size_t record_offset) {
    const MutableByteSpan record = MutableByteSpan(output).subspan(record_offset);
    const size_t body_bytes = record.size() - kTlsHeaderBytes + sizeof(GcmTag);
    record[0] = static_cast<std::byte>(TlsContentType::kApplicationData);
    record[1] = record[2] = std::byte{3};
    record[3] = static_cast<std::byte>(body_bytes >> 8);
    record[4] = static_cast<std::byte>(body_bytes);
    output.append(get_object_bytes(aead_.encrypt_in_place(take_nonce(), record.first(kTlsHeaderBytes),
                                                          record.subspan(kTlsHeaderBytes))));
  }
  // Decrypts the bytes between the header and the tag. Returns false if the record is not authentic.
  [[nodiscard]] bool open_record(ByteSpan record, std::byte* output) {
    return aead_.decrypt(take_nonce(), record.first(kTlsHeaderBytes),
                         record.first(record.size() - sizeof(GcmTag)).subspan(kTlsHeaderBytes),
                         load_object<GcmTag>(record.last(sizeof(GcmTag))), output);
  }

 private:
  void derive_key() {
    AesKey key;
    expand_secret(secret_, "key", key);
    expand_secret(secret_, "iv", base_nonce_);
    aead_.set_key(key);
    OPENSSL_cleanse(key.data(), key.size());
    record_count_ = 0;
  }
  GcmNonce take_nonce() {
    GcmNonce nonce = base_nonce_;
    uint8_t* const tail = nonce.data() + sizeof(GcmNonce) - sizeof(uint64_t);
    boost::endian::store_big_u64(tail, boost::endian::load_big_u64(tail) ^ record_count_++);
    return nonce;
  }

  uint64_t record_count_ = 0;
  GcmNonce base_nonce_{};
  TrafficSecret secret_;
  Aead aead_;
};

}  // namespace twinblock
