#pragma once

#include <memory>

#include "io/environment.h"
#include "io/network.h"
#include "security/tls_session.h"

namespace twinblock {

// Precondition of both: `transport` is open and not receiving.

// The transport calls the handler directly, so messages cost what they cost without authentication.
std::unique_ptr<Stream> create_plain_stream(Environment& environment, std::unique_ptr<Stream> transport,
                                            PeerIdentity peer);
std::unique_ptr<Stream> create_encrypted_stream(Environment& environment, std::unique_ptr<Stream> transport,
                                                PeerIdentity peer, std::unique_ptr<TlsSession> session);

}  // namespace twinblock
