#include "platform/security/openssl_support.h"

#include <openssl/err.h>
#include <openssl/pem.h>

namespace twinblock {
namespace {

// Without a callback OpenSSL would prompt on the terminal for the passphrase of an encrypted key.
int refuse_passphrase(char* /*buffer*/, int /*size*/, int /*is_writing*/, void* /*context*/) { return -1; }

}  // namespace

Status take_openssl_error(ErrorCode code, std::string_view operation) {
  const char* const reason = ERR_reason_error_string(ERR_get_error());
  ERR_clear_error();
  return make_error(code, "{}: {}", operation, reason != nullptr ? reason : "unknown OpenSSL error");
}

Result<KeyMaterial> decode_key_material(std::string_view pem) {
  const OpensslPointer<BIO> input(BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())));
  KeyMaterial material;
  material.key.reset(PEM_read_bio_PrivateKey(input.get(), nullptr, refuse_passphrase, nullptr));
  material.certificate.reset(PEM_read_bio_X509(input.get(), nullptr, refuse_passphrase, nullptr));
  material.authority.reset(PEM_read_bio_X509(input.get(), nullptr, refuse_passphrase, nullptr));
  const char* problem = nullptr;
  if (!material.key || !material.certificate || !material.authority) {
    problem = "it must have a private key, a certificate and the authority's certificate in PEM format";
  } else if (X509_check_private_key(material.certificate.get(), material.key.get()) != 1) {
    problem = "its private key does not match its certificate";
  } else if (X509_verify(material.certificate.get(), X509_get0_pubkey(material.authority.get())) != 1) {
    problem = "its certificate is not signed by its authority";
  }
  ERR_clear_error();
  if (problem != nullptr) return make_error(ErrorCode::kInvalidArgument, "invalid credential: {}", problem);
  return material;
}

Result<std::string> encode_key_material(EVP_PKEY* key, X509* certificate, X509* authority) {
  const OpensslPointer<BIO> output(BIO_new(BIO_s_mem()));
  if (PEM_write_bio_PrivateKey(output.get(), key, nullptr, nullptr, 0, nullptr, nullptr) != 1 ||
      PEM_write_bio_X509(output.get(), certificate) != 1 ||
      PEM_write_bio_X509(output.get(), authority) != 1) {
    return take_openssl_error(ErrorCode::kIoError, "encode the credential");
  }
  char* text = nullptr;
  const long size_bytes = BIO_get_mem_data(output.get(), &text);
  return std::string(text, size_bytes);
}

}  // namespace twinblock
