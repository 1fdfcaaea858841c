#include "config/credential_files.h"

namespace twinblock {

Result<Credential> issue_credential_file(const Credential& authority, Role role, const std::string& name,
                                         const std::string& path) {
  Result<Credential> credential = issue_credential(authority, role, name);
  if (credential.is_ok()) TWINBLOCK_RETURN_IF_ERROR(save_credential(*credential, path));
  return credential;
}

std::string get_authority_certificate(const Credential& credential) {
  constexpr std::string_view kEndMarker = "-----END CERTIFICATE-----";
  const size_t begin_offset = credential.pem.rfind("-----BEGIN CERTIFICATE-----");
  const size_t end_offset = credential.pem.find(kEndMarker, begin_offset);
  TWINBLOCK_CHECK(end_offset != std::string::npos);
  return credential.pem.substr(begin_offset, end_offset + kEndMarker.size() - begin_offset) + "\n";
}

}  // namespace twinblock
