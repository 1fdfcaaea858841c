#pragma once

#include <memory>

#include "io/environment.h"
#include "io/network.h"
#include "platform/security/tls_session.h"

namespace twinblock {

// Precondition: `transport` is open and not receiving.
std::unique_ptr<Stream> create_encrypted_stream(Environment& environment, std::unique_ptr<Stream> transport,
                                                PeerIdentity peer, std::unique_ptr<TlsSession> session);

}  // namespace twinblock
