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
//
// One new handshake at a time competes for the turn, so the started ones finish instead of all advancing
// together to their deadlines. The newest starts first: under overload the oldest is about to be dropped, or
// abandoned by its peer (journal/decisions/request-storms.md).
class HandshakeRunner {
 public:
  HandshakeRunner(Environment& environment, OpensslPointer<SSL_CTX> context, Encryption encryption)
      : environment_(environment), context_(std::move(context)), encryption_(encryption) {}

  // Calls `start_callback`, unless it is null, when the handshake gets its first turn.
  Task<Result<std::unique_ptr<Stream>>> authenticate(std::unique_ptr<Stream> transport, TlsSide side,
                                                     TimePoint deadline,
                                                     std::function<void()> start_callback = nullptr);

 private:
  class Admission;
  class Handshake;

  Environment& environment_;
  OpensslPointer<SSL_CTX> context_;
  Encryption encryption_;
  Semaphore turn_{environment_, 1};
  Duration time_budget_{};  // Until the next poll.
  bool is_admission_held_ = false;
  IntrusiveList<Waiter> admission_waiters_;
};

}  // namespace twinblock
