#pragma once

#include <string>

#include "security/credentials.h"

namespace twinblock {

Result<Credential> issue_credential_file(const Credential& authority, Role role, const std::string& name,
                                         const std::string& path);
// Returns the public certificate of the authority, as PEM.
std::string get_authority_certificate(const Credential& credential);

}  // namespace twinblock
