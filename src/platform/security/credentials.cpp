#include "platform/security/credentials.h"

#include <arpa/inet.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <openssl/rand.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <cerrno>

#include "base/file_descriptor.h"
#include "base/files.h"
#include "platform/security/openssl_support.h"
#include "protocol/names.h"

namespace twinblock {
namespace {

constexpr size_t kMaxCredentialBytes = 64 << 10;
// Long enough that no running cluster stops on an expiry. Revocation ends a credential early.
constexpr std::chrono::seconds kDefaultLifetime = std::chrono::days(30 * 365);
// Stored in the organizational unit of the subject, and indexed by Role.
constexpr auto kCertificateRoles = std::to_array<std::string_view>(
    {"authority", "administrator", "manager", "target", "client", "reader", "viewer", "provisioner"});

// An invalid date counts as past.
std::chrono::sys_seconds get_expiry_time(const X509* certificate) {
  std::tm expiry{};
  const bool is_valid = ASN1_TIME_to_tm(X509_get0_notAfter(certificate), &expiry) == 1;
  return std::chrono::sys_seconds(std::chrono::seconds(is_valid ? timegm(&expiry) : 0));
}

std::string get_subject_field(const X509* certificate, int field_id) {
  std::array<char, 128> text{};
  const int length =
      X509_NAME_get_text_by_NID(X509_get_subject_name(certificate), field_id, text.data(), text.size());
  return {text.data(), static_cast<size_t>(std::max(length, 0))};
}

// Signs with `issuer`, or with the new key if it is null.
Result<Credential> create_credential(const KeyMaterial* issuer, Role role, const std::string& name,
                                     std::chrono::seconds lifetime = kDefaultLifetime) {
  const OpensslPointer<EVP_PKEY> key(EVP_EC_gen("P-256"));
  const OpensslPointer<X509> owner(X509_new());
  X509* const certificate = owner.get();
  uint64_t serial = 0;
  if (!key || !owner || RAND_bytes(reinterpret_cast<unsigned char*>(&serial), sizeof(serial)) != 1) {
    return take_openssl_error(ErrorCode::kIoError, "generate a key");
  }
  serial = serial >> 12 | uint64_t{1} << 52;  // 53 bits, which a JSON number holds exactly.
  X509* const authority = issuer != nullptr ? issuer->certificate.get() : certificate;

  const auto add_field = [&](int field_id, std::string_view text) {
    return X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), field_id, MBSTRING_ASC,
                                      reinterpret_cast<const unsigned char*>(text.data()),
                                      static_cast<int>(text.size()), -1, 0) == 1;
  };
  const auto add_extension = [&](int extension_id, const std::string& value) {
    X509V3_CTX context{};
    X509V3_set_ctx(&context, authority, certificate, nullptr, nullptr, 0);
    const OpensslPointer<X509_EXTENSION> extension(
        X509V3_EXT_conf_nid(nullptr, &context, extension_id, value.c_str()));
    return extension && X509_add_ext(certificate, extension.get(), -1) == 1;
  };
  in_addr address{};
  const bool is_ip_address = inet_pton(AF_INET, name.c_str(), &address) == 1;
  bool is_ok = X509_set_version(certificate, X509_VERSION_3) == 1 &&
               ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), serial) == 1 &&
               X509_time_adj_ex(X509_getm_notBefore(certificate), -1, 0, nullptr) != nullptr &&
               X509_time_adj_ex(X509_getm_notAfter(certificate), 0, lifetime.count(), nullptr) != nullptr &&
               add_field(NID_organizationalUnitName, kCertificateRoles[static_cast<size_t>(role)]) &&
               add_field(NID_commonName, name) &&
               X509_set_issuer_name(certificate, X509_get_subject_name(authority)) == 1 &&
               X509_set_pubkey(certificate, key.get()) == 1 &&
               add_extension(NID_subject_key_identifier, "hash");
  if (issuer == nullptr) {
    is_ok = is_ok && add_extension(NID_basic_constraints, "critical,CA:TRUE,pathlen:0") &&
            add_extension(NID_key_usage, "critical,keyCertSign,cRLSign");
  } else {
    is_ok = is_ok && add_extension(NID_basic_constraints, "critical,CA:FALSE") &&
            add_extension(NID_key_usage, "critical,digitalSignature") &&
            add_extension(NID_ext_key_usage, "serverAuth,clientAuth") &&
            add_extension(NID_authority_key_identifier, "keyid") &&
            add_extension(NID_subject_alt_name, (is_ip_address ? "IP:" : "DNS:") + name);
  }
  if (!is_ok ||
      X509_sign(certificate, issuer != nullptr ? issuer->key.get() : key.get(), EVP_sha256()) <= 0) {
    return take_openssl_error(ErrorCode::kIoError, "create the certificate of " + name);
  }
  auto pem = encode_key_material(key.get(), certificate, authority);
  if (!pem.is_ok()) return pem.get_status();
  return parse_credential(std::move(*pem));
}

}  // namespace

Result<Credential> create_certificate_authority() {
  return create_credential(nullptr, Role::kAnonymous, "twinblock-authority");
}

Result<Credential> issue_credential(const Credential& authority, Role role, const std::string& name,
                                    std::optional<std::chrono::seconds> lifetime) {
  if (lifetime && !is_operator_role(role))
    return Status(ErrorCode::kInvalidArgument,
                  "only an administrator's, viewer's or provisioner's credential can have a lifetime");
  TWINBLOCK_RETURN_IF_ERROR(validate_name("credential", name));
  if (role == Role::kAnonymous)
    return make_error(ErrorCode::kInvalidArgument, "credential {} has no role", name);
  const auto issuer = decode_key_material(authority.pem);
  if (!issuer.is_ok()) return issuer.get_status();
  if (X509_cmp(issuer->certificate.get(), issuer->authority.get()) != 0) {
    return make_error(ErrorCode::kPermissionDenied, "{} is not the certificate authority",
                      authority.identity.name);
  }
  return create_credential(&*issuer, role, name, lifetime.value_or(kDefaultLifetime));
}

Result<Credential> parse_credential(std::string pem) {
  const auto material = decode_key_material(pem);
  if (!material.is_ok()) return material.get_status();
  auto identity = read_certificate_identity(material->certificate.get());
  if (!identity.is_ok()) return identity.get_status();
  std::array<unsigned char, EVP_MAX_MD_SIZE> digest{};
  if (X509_pubkey_digest(material->authority.get(), EVP_sha256(), digest.data(), nullptr) != 1) {
    return take_openssl_error(ErrorCode::kInvalidArgument, "invalid credential");
  }
  return Credential{.pem = std::move(pem),
                    .identity = std::move(*identity),
                    .cluster_id = fmt::format("{:02x}", fmt::join(digest.begin(), digest.begin() + 16, "")),
                    .expiry_time = get_expiry_time(material->certificate.get())};
}

Result<PeerIdentity> read_certificate_identity(const X509* certificate) {
  const auto* const role =
      std::ranges::find(kCertificateRoles, get_subject_field(certificate, NID_organizationalUnitName));
  PeerIdentity identity{.role = static_cast<Role>(role - kCertificateRoles.begin()),
                        .name = get_subject_field(certificate, NID_commonName)};
  if (role == kCertificateRoles.end() || !validate_name("certificate", identity.name).is_ok() ||
      ASN1_INTEGER_get_uint64(&identity.certificate_serial, X509_get0_serialNumber(certificate)) != 1) {
    return make_error(ErrorCode::kPermissionDenied,
                      "the certificate has no valid role, name and serial number");
  }
  return identity;
}

std::chrono::sys_seconds get_enforced_expiry_time(const X509* certificate, Role role) {
  return is_operator_role(role) ? get_expiry_time(certificate) : std::chrono::sys_seconds::max();
}

Result<PeerIdentity> get_certificate_identity(const X509* certificate) {
  if (certificate == nullptr) return make_error(ErrorCode::kPermissionDenied, "the peer has no certificate");
  auto identity = read_certificate_identity(certificate);
  if (identity.is_ok() && identity->role == Role::kAnonymous) {
    return make_error(ErrorCode::kPermissionDenied,
                      "the authority's credential only issues other credentials");
  }
  if (identity.is_ok() &&
      std::time(nullptr) >= get_enforced_expiry_time(certificate, identity->role).time_since_epoch().count())
    return make_error(ErrorCode::kPermissionDenied, "the credential of {} {} has expired",
                      kCertificateRoles[static_cast<size_t>(identity->role)], identity->name);
  return identity;
}

Result<Credential> load_credential(const std::string& path) {
  const std::string operation = "read credential " + path;
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct stat status{};
  if (!file.is_valid() || fstat(file.get(), &status) != 0) return make_system_error(errno, operation);
  if ((status.st_mode & (S_IRWXG | S_IRWXO)) != 0) {
    return make_error(ErrorCode::kPermissionDenied, "credential {0} has mode {1:04o}; run: chmod 600 {0}",
                      path, status.st_mode & 07777);
  }
  std::string pem(kMaxCredentialBytes, '\0');
  const ssize_t size_bytes = read(file.get(), pem.data(), pem.size());
  if (size_bytes < 0) return make_system_error(errno, operation);
  auto credential = parse_credential(pem.substr(0, size_bytes));
  if (!credential.is_ok()) return make_error(credential.get_code(), "{}: {}", path, credential.get_status());
  return credential;
}

Status save_credential(const Credential& credential, const std::string& path) {
  return write_private_file(path, credential.pem);
}

}  // namespace twinblock
