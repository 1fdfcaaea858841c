#pragma once

#include <memory>

#include "io/network.h"
#include "platform/security/credentials.h"
#include "platform/uring/uring_environment.h"

namespace twinblock {

enum class Encryption : uint8_t {
  kAlways,
  // Mutual TLS authenticates the peers. The stream then continues in plain text, unless either end has
  // kAlways.
  kHandshakeOnly,
};

// The bounds of a listener on peers that have not authenticated. Above the count, the oldest one whose
// handshake has not started is dropped.
constexpr Duration kHandshakeTimeout = 10s;
constexpr size_t kMaxHandshakeBytes = 16 << 10;
constexpr size_t kMaxUnfinishedHandshakeCount = 2048;

// Wraps `network` in mutual TLS 1.3. A listener hands over a stream only after its handshake, and bounds the
// time and memory of unfinished ones. Users check the role, name and revocation of Stream::get_peer().
// The network must outlive its listeners. Precondition: `network` is a socket network of `environment`.
Result<std::unique_ptr<Network>> create_tls_network(UringEnvironment& environment, Network& network,
                                                    const Credential& credential, Encryption encryption);

}  // namespace twinblock
