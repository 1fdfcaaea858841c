#include "server/admin/access_token.h"

#include <openssl/err.h>

#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/split.hpp>
#include <vector>

#include "base/base64.h"
#include "config/credential_files.h"
#include "platform/security/openssl_support.h"
#include "protocol/control_channel.h"

namespace twinblock {
namespace {

// A token is "<prefix>.<expiry>.<certificate>.<signature>". The signature covers the first two fields.
constexpr std::string_view kTokenPrefix = "twinblock-read-1";

using DigestContext = std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)>;

unsigned char* get_raw_bytes(std::string& text) { return reinterpret_cast<unsigned char*>(text.data()); }

OpensslPointer<X509> decode_certificate(std::string der) {
  const unsigned char* input = get_raw_bytes(der);
  return OpensslPointer<X509>(d2i_X509(nullptr, &input, static_cast<long>(der.size())));
}

bool is_issued_by(X509* certificate, X509* authority) {
  const std::unique_ptr<X509_STORE, decltype(&X509_STORE_free)> store(X509_STORE_new(), X509_STORE_free);
  const std::unique_ptr<X509_STORE_CTX, decltype(&X509_STORE_CTX_free)> context(X509_STORE_CTX_new(),
                                                                                X509_STORE_CTX_free);
  X509_STORE_set_flags(store.get(), X509_V_FLAG_NO_CHECK_TIME);
  return X509_STORE_add_cert(store.get(), authority) == 1 &&
         X509_STORE_CTX_init(context.get(), store.get(), certificate, nullptr) == 1 &&
         X509_verify_cert(context.get()) == 1;
}

bool is_signed_by(X509* certificate, std::string text, std::string signature) {
  const DigestContext context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  return EVP_DigestVerifyInit(context.get(), nullptr, EVP_sha256(), nullptr, X509_get0_pubkey(certificate)) ==
             1 &&
         EVP_DigestVerify(context.get(), get_raw_bytes(signature), signature.size(), get_raw_bytes(text),
                          text.size()) == 1;
}

// Precondition: the certificate has been verified, except for its dates.
Result<PeerIdentity> get_unexpired_identity(const X509* certificate,
                                            std::optional<PeerIdentity>* proven_peer) {
  const Result<PeerIdentity> identity = read_certificate_identity(certificate);
  if (!identity.is_ok()) return identity.get_status();
  if (proven_peer != nullptr) *proven_peer = *identity;
  if (X509_cmp_current_time(X509_get0_notAfter(certificate)) <= 0)
    return make_error(ErrorCode::kPermissionDenied, "credential {} has expired", format_principal(*identity));
  return get_certificate_identity(certificate);
}

}  // namespace

Result<std::string> create_access_token(const Credential& signer, std::chrono::sys_seconds expiry_time) {
  const Result<KeyMaterial> material = decode_key_material(signer.pem);
  if (!material.is_ok()) return material.get_status();
  std::string text = fmt::format("{}.{}", kTokenPrefix, expiry_time.time_since_epoch().count());
  size_t signature_size = EVP_PKEY_get_size(material->key.get());
  std::string signature(signature_size, '\0');
  const DigestContext context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  if (EVP_DigestSignInit(context.get(), nullptr, EVP_sha256(), nullptr, material->key.get()) != 1 ||
      EVP_DigestSign(context.get(), get_raw_bytes(signature), &signature_size, get_raw_bytes(text),
                     text.size()) != 1) {
    return take_openssl_error(ErrorCode::kIoError, "cannot sign the token");
  }
  signature.resize(signature_size);
  return fmt::format("{}.{}.{}", text, encode_base64(encode_certificate(material->certificate.get())),
                     encode_base64(signature));
}

Result<PeerIdentity> verify_access_token(const Credential& verifier, const std::string& token,
                                         std::chrono::sys_seconds now,
                                         std::optional<PeerIdentity>* proven_signer) {
  const Result<KeyMaterial> material = decode_key_material(verifier.pem);
  if (!material.is_ok()) return material.get_status();
  std::vector<std::string> fields;
  boost::split(fields, token, boost::is_any_of("."));
  if (fields.size() != 4 || fields[0] != kTokenPrefix)
    return Status(ErrorCode::kPermissionDenied, "the token is malformed");
  const OpensslPointer<X509> certificate = decode_certificate(decode_base64(fields[2]).value_or(""));
  if (!certificate || !is_issued_by(certificate.get(), material->authority.get()) ||
      !is_signed_by(certificate.get(), fields[0] + "." + fields[1], decode_base64(fields[3]).value_or(""))) {
    ERR_clear_error();
    return Status(ErrorCode::kPermissionDenied, "the token is not signed by a credential of this cluster");
  }
  Result<PeerIdentity> signer = get_unexpired_identity(certificate.get(), proven_signer);
  if (signer.is_ok() && std::strtoll(fields[1].c_str(), nullptr, 10) <= now.time_since_epoch().count())
    return Status(ErrorCode::kPermissionDenied, "the token has expired");
  return signer;
}

Result<PeerIdentity> decode_certificate_identity(const std::string& certificate,
                                                 std::optional<PeerIdentity>& proven_peer) {
  const OpensslPointer<X509> decoded = decode_certificate(certificate);
  if (!decoded)
    return take_openssl_error(ErrorCode::kPermissionDenied, "cannot decode the client certificate");
  return get_unexpired_identity(decoded.get(), &proven_peer);
}

}  // namespace twinblock
