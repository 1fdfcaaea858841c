#pragma once

namespace twinblock {

// Whether the peer of the connected stream `socket` has read every byte that was sent to it. False if that is
// unknown, as for a TCP peer on another machine. Precondition: no call on `socket` has returned an error.
bool has_peer_read_socket(int socket);

}  // namespace twinblock
