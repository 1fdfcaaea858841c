#pragma once

#include "base/bytes.h"
#include "io/network.h"
#include "platform/security/credentials.h"
#include "platform/security/openssl_support.h"

namespace twinblock {

enum class TlsSide : uint8_t { kClient, kServer };

Result<OpensslPointer<SSL_CTX>> create_tls_context(const Credential& credential);

// One end of a TLS connection. It reads from spans and writes to a stream, with no intermediate buffer, and
// never reads beyond the record that it needs.
class TlsSession {
 public:
  // RFC 8446, section 5.5, allows 2^24.5 records under one AES-GCM key. OpenSSL does not update keys by
  // itself.
  static constexpr uint64_t kMaxRecordsPerKey = 1 << 23;

  TlsSession(SSL_CTX& context, TlsSide side, Stream& transport,
             uint64_t max_records_per_key = kMaxRecordsPerKey);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;

  // Removes what it consumes from `input`. Returns whether the handshake is complete.
  Result<bool> continue_handshake(ByteSpan& input);
  Result<PeerIdentity> get_peer() const;
  // Consumes `input` and appends its plain text to `output`.
  Status decrypt(ByteSpan input, Buffer& output);
  Status encrypt(ByteSpan bytes);

 private:
  static const BIO_METHOD* get_bio_method();

  Stream& transport_;
  ByteSpan input_;
  OpensslPointer<SSL> ssl_;
  uint64_t max_records_per_key_;
  uint64_t record_count_ = 0;  // Sent under the current key.
};

}  // namespace twinblock
