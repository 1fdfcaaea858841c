#pragma once

#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <memory>
#include <string>
#include <string_view>

#include "base/status.h"

namespace twinblock {

struct OpensslDeleter {
  void operator()(BIO* object) const { BIO_free(object); }
  void operator()(EVP_CIPHER_CTX* object) const { EVP_CIPHER_CTX_free(object); }
  void operator()(EVP_PKEY* object) const { EVP_PKEY_free(object); }
  void operator()(SSL* object) const { SSL_free(object); }
  void operator()(SSL_CTX* object) const { SSL_CTX_free(object); }
  void operator()(X509* object) const { X509_free(object); }
  void operator()(X509_EXTENSION* object) const { X509_EXTENSION_free(object); }
};

template <typename Object>
using OpensslPointer = std::unique_ptr<Object, OpensslDeleter>;

// Returns "<operation>: <reason>" for the thread's first queued OpenSSL error, and clears the queue.
Status take_openssl_error(ErrorCode code, std::string_view operation);

struct KeyMaterial {
  OpensslPointer<EVP_PKEY> key;
  OpensslPointer<X509> certificate;
  OpensslPointer<X509> authority;
};

// The PEM text has the key, the certificate and the authority's certificate, in this order.
Result<KeyMaterial> decode_key_material(std::string_view pem);
Result<std::string> encode_key_material(EVP_PKEY* key, X509* certificate, X509* authority);

}  // namespace twinblock
