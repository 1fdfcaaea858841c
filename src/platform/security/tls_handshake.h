// After the TLS handshake, the client sends one encrypted byte with the mode that it needs, and the server
// answers with the mode that applies. The answer also tells the client that its certificate was accepted.
#pragma once

#include <memory>

#include "io/synchronization.h"
#include "platform/security/tls_network.h"
#include "platform/security/tls_session.h"

namespace twinblock {

// Runs the handshakes of one network. Each takes about 1 ms of CPU time, so their steps run on the loop's
// compute thread, where a few at a time have a turn.
//
// One new handshake at a time competes for the turn, so the started ones finish instead of all advancing
// together to their deadlines. The newest starts first: under overload the oldest is about to be dropped, or
// abandoned by its peer (journal/decisions/request-storms.md).
class HandshakeRunner {
 public:
  HandshakeRunner(UringEnvironment& environment, OpensslPointer<SSL_CTX> context, Encryption encryption,
                  RefusalCallback refusal_callback = nullptr)
      : environment_(environment),
        context_(std::move(context)),
        encryption_(encryption),
        refusal_callback_(std::move(refusal_callback)) {}

  // Calls `start_callback`, unless it is null, when the handshake gets its first turn. Precondition:
  // `transport` is a SocketStream.
  Task<Result<std::unique_ptr<Stream>>> authenticate(std::unique_ptr<Stream> transport, TlsSide side,
                                                     TimePoint deadline,
                                                     std::function<void()> start_callback = nullptr);
  TimePoint get_last_backlog_time() const { return last_backlog_time_; }

 private:
  class Admission;
  class Handshake;
  // Enough to keep the compute thread busy while a loaded loop completes an iteration.
  static constexpr size_t kTurnCount = 8;
  static constexpr size_t kMinBacklogCount = 32;

  UringEnvironment& environment_;
  std::shared_ptr<SSL_CTX> context_;
  Encryption encryption_;
  RefusalCallback refusal_callback_;
  Semaphore turns_{environment_, kTurnCount};
  bool is_admission_held_ = false;
  IntrusiveList<Waiter> admission_waiters_;
  size_t admission_count_ = 0;  // Held or awaited.
  TimePoint last_backlog_time_ = TimePoint::min();
};

}  // namespace twinblock
