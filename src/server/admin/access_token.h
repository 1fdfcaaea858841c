// A bearer token for browsers, which cannot easily present a client certificate. It is an expiry time signed
// with a credential, together with that credential's certificate, so every manager can verify it without
// shared state. It allows reading only, and ends when the credential is revoked.
#pragma once

#include <chrono>
#include <optional>
#include <string>

#include "platform/security/credentials.h"

namespace twinblock {

Result<std::string> create_access_token(const Credential& signer, std::chrono::sys_seconds expiry_time);
// Returns the signer. `verifier` is any credential of the cluster. `proven_signer` gets the signer if the
// signatures are valid, even if the credential or the token has expired.
Result<PeerIdentity> verify_access_token(const Credential& verifier, const std::string& token,
                                         std::chrono::sys_seconds now,
                                         std::optional<PeerIdentity>* proven_signer = nullptr);

// Precondition: the DER certificate has been verified against the authority, except for its expiry.
// `proven_peer` gets the identity even if the certificate has expired.
Result<PeerIdentity> decode_certificate_identity(const std::string& certificate,
                                                 std::optional<PeerIdentity>& proven_peer);

}  // namespace twinblock
