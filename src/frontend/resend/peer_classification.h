// Classifies the peer of an NBD connection before the last reply of the handshake (F5). A byte relay
// has its client's connection by then, and the peer cannot have sent a request.
#pragma once

#include "frontend/resend/peer_process.h"
#include "io/task.h"

namespace twinblock {

class Environment;

// The operator's statement about the programs at the NBD socket.
enum class NbdPeerPolicy : uint8_t { kAuto, kDirect, kRelay };

// Takes at most about 2 s, and never blocks the event loop.
Task<PeerProcess> classify_peer(Environment& environment, int process_id, NbdPeerPolicy policy);

}  // namespace twinblock
