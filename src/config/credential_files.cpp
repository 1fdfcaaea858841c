#include "config/credential_files.h"

#include <fmt/chrono.h>
#include <openssl/x509.h>
#include <spdlog/spdlog.h>

#include <fstream>
#include <sstream>

#include "base/files.h"
#include "config/local_cluster.h"
#include "protocol/control_channel.h"

namespace twinblock {
namespace {

constexpr const char* kIssuedListFileName = "issued-credentials.txt";

Status append_line(const std::string& path, const std::string& line) {
  // After an interrupted append, the digits of its serial number would become a part of the next one.
  std::ifstream file(path);
  const bool is_terminated = !file.seekg(-1, std::ios::end) || file.get() == '\n';
  TWINBLOCK_RETURN_IF_ERROR(append_to_file(path, (is_terminated ? "" : "\n") + line + '\n'));
  return sync_parent_directory(path);
}

}  // namespace

Result<CredentialIssuer> CredentialIssuer::open(const std::filesystem::path& cluster_directory) {
  Result<Credential> authority = load_credential(cluster_directory / kAuthorityFileName);
  if (!authority.is_ok()) return authority.get_status();
  CredentialIssuer issuer;
  issuer.authority_ = std::move(*authority);
  issuer.directory_ = cluster_directory;
  return issuer;
}

Result<Credential> CredentialIssuer::issue_file(Role role, const std::string& name,
                                                const std::filesystem::path& path,
                                                std::optional<std::chrono::seconds> lifetime) const {
  Result<Credential> credential = issue_credential(authority_, role, name, lifetime);
  if (!credential.is_ok()) return credential;
  // The list goes first, so that no credential exists unlisted.
  const std::string line = fmt::format("{} {} {:%F}", credential->identity.certificate_serial,
                                       format_principal(credential->identity),
                                       fmt::gmtime(credential->expiry_time.time_since_epoch().count()));
  TWINBLOCK_RETURN_IF_ERROR(append_line(directory_ / kIssuedListFileName, line));
  TWINBLOCK_RETURN_IF_ERROR(save_credential(*credential, path));
  return credential;
}

Result<std::vector<IssuedCredential>> list_issued_credentials(
    const std::filesystem::path& cluster_directory) {
  const std::string path = cluster_directory / kIssuedListFileName;
  std::ifstream list(path);
  if (!list) return make_system_error(errno, "cannot open " + path);
  std::vector<IssuedCredential> credentials;
  std::string line;
  for (size_t line_number = 1; std::getline(list, line); ++line_number) {
    std::istringstream words(line);
    if ((words >> std::ws).eof()) continue;
    IssuedCredential entry;
    if (!(words >> entry.serial))
      return make_error(ErrorCode::kInvalidArgument, "{}:{}: the line must begin with a serial number", path,
                        line_number);
    if (!(words >> entry.principal >> entry.expiry_date)) {
      spdlog::warn("{}:{}: ignoring the incomplete line of an interrupted `credential issue`", path,
                   line_number);
      continue;
    }
    if (!(words >> std::ws).eof())
      return make_error(ErrorCode::kInvalidArgument, "{}:{}: malformed line", path, line_number);
    credentials.push_back(entry);
  }
  if (list.bad()) return make_system_error(errno, "cannot read " + path);
  return credentials;
}

std::string encode_certificate(const X509* certificate) {
  std::string der(std::max(i2d_X509(certificate, nullptr), 0), '\0');
  auto* output = reinterpret_cast<unsigned char*>(der.data());
  i2d_X509(certificate, &output);
  return der;
}

std::string get_authority_certificate(const Credential& credential) {
  constexpr std::string_view kEndMarker = "-----END CERTIFICATE-----";
  const size_t begin_offset = credential.pem.rfind("-----BEGIN CERTIFICATE-----");
  const size_t end_offset = credential.pem.find(kEndMarker, begin_offset);
  TWINBLOCK_CHECK(end_offset != std::string::npos);
  return credential.pem.substr(begin_offset, end_offset + kEndMarker.size() - begin_offset) + "\n";
}

}  // namespace twinblock
