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

// Called on the loop for a peer that has proved a certificate of the authority which is refused, such as an
// expired one.
using RefusalCallback = std::function<void(const PeerIdentity&, const Status&)>;

// Wraps `network` in mutual TLS 1.3. A listener hands over a stream only after its handshake, and bounds the
// time and memory of unfinished ones. Users check the role, name and revocation of Stream::get_peer().
// The network must outlive its listeners. Precondition: `network` is a socket network of `environment`.
Result<std::unique_ptr<Network>> create_tls_network(UringEnvironment& environment, Network& network,
                                                    const Credential& credential, Encryption encryption,
                                                    RefusalCallback refusal_callback = nullptr);

}  // namespace twinblock
