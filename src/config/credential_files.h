#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "platform/security/credentials.h"

namespace twinblock {

// Issues credentials with the authority of a cluster directory, and lists them there so that one can be
// revoked by name after its file is lost.
class CredentialIssuer {
 public:
  static Result<CredentialIssuer> open(const std::filesystem::path& cluster_directory);

  Result<Credential> issue_file(Role role, const std::string& name, const std::filesystem::path& path,
                                std::optional<std::chrono::seconds> lifetime = std::nullopt) const;

 private:
  Credential authority_;
  std::filesystem::path directory_;
};

struct IssuedCredential {
  uint64_t serial = 0;
  std::string principal;  // As format_principal().
  std::string expiry_date;
};

Result<std::vector<IssuedCredential>> list_issued_credentials(const std::filesystem::path& cluster_directory);

// Returns the public certificate of the authority, as PEM.
std::string get_authority_certificate(const Credential& credential);
// Returns DER.
std::string encode_certificate(const X509* certificate);

}  // namespace twinblock
