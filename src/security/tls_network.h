#pragma once

#include <memory>

#include "io/environment.h"
#include "io/network.h"
#include "security/credentials.h"

namespace twinblock {

enum class Encryption : uint8_t {
  kAlways,
  // Mutual TLS authenticates the peers. The stream then continues in plain text, unless either end has
  // kAlways.
  kHandshakeOnly,
};

// Wraps `network` in mutual TLS 1.3. A listener hands over a stream only after its handshake, and bounds the
// time and memory of unfinished ones. Users check the role, name and revocation of Stream::get_peer().
Result<std::unique_ptr<Network>> create_tls_network(Environment& environment, Network& network,
                                                    const Credential& credential, Encryption encryption);

}  // namespace twinblock
