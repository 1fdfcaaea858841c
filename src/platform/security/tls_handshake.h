// After the TLS handshake, the client sends one encrypted byte with the mode that it needs, and the server
// answers with the mode that applies. The answer also tells the client that its certificate was accepted.
#pragma once

#include <memory>

#include "io/synchronization.h"
#include "platform/security/tls_network.h"
#include "platform/security/tls_session.h"

namespace twinblock {

// Runs the handshakes of one network. They take turns, and between two polls of the loop they get one record
// or as much time as all its other work took. So a burst of connections neither starves IO nor is starved by
// it.
class HandshakeRunner {
 public:
  HandshakeRunner(Environment& environment, OpensslPointer<SSL_CTX> context, Encryption encryption)
      : environment_(environment), context_(std::move(context)), encryption_(encryption) {}

  Task<Result<std::unique_ptr<Stream>>> authenticate(std::unique_ptr<Stream> transport, TlsSide side,
                                                     TimePoint deadline);

 private:
  class Handshake;

  Environment& environment_;
  OpensslPointer<SSL_CTX> context_;
  Encryption encryption_;
  Semaphore turn_{environment_, 1};
  Duration time_budget_{};  // Until the next poll.
  // One new handshake at a time competes for the turn. Under overload the started ones then finish, instead
  // of all advancing together to their deadlines.
  Semaphore admission_{environment_, 1};
};

}  // namespace twinblock
