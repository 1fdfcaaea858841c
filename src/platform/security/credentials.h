#pragma once

#include <openssl/types.h>

#include <chrono>
#include <optional>
#include <string>

#include "base/status.h"
#include "io/network.h"

namespace twinblock {

// A private key, its certificate and the certificate of the cluster's authority, as one PEM text. The subject
// of the certificate carries the role and the name. The authority's own credential has the role kAnonymous.
struct Credential {
  std::string pem;
  PeerIdentity identity;
  std::string cluster_id;  // Derived from the authority's public key.
  std::chrono::sys_seconds expiry_time;
};

Result<Credential> create_certificate_authority();
// Only the credential of an operator role can have a `lifetime`.
Result<Credential> issue_credential(const Credential& authority, Role role, const std::string& name,
                                    std::optional<std::chrono::seconds> lifetime = std::nullopt);

Result<Credential> parse_credential(std::string pem);
// Reads the role, name and serial number. The caller has verified `certificate` against the authority.
Result<PeerIdentity> read_certificate_identity(const X509* certificate);
// The maximum, unless `role` is an operator's.
std::chrono::sys_seconds get_enforced_expiry_time(const X509* certificate, Role role);
// Also refuses the authority's own certificate, and an operator's that has expired. No other role depends on
// the clock, so that a wrong one cannot stop IO.
Result<PeerIdentity> get_certificate_identity(const X509* certificate);

// Refuses a file that group or others can access.
Result<Credential> load_credential(const std::string& path);
// Writes atomically, with mode 0600.
Status save_credential(const Credential& credential, const std::string& path);

}  // namespace twinblock
