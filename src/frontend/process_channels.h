// The descriptors through which a local process could receive the requests of a client of its own.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <vector>

namespace twinblock {

struct ProcessChannel {
  enum class Kind : uint8_t {
    kListener,
    kConnection,  // An accepted Unix socket, or a TCP connection.
    kOther,       // Any other socket, a pipe from another process, or a character device.
  };

  Kind kind = Kind::kOther;
  int descriptor = 0;
  std::string path;   // Of a Unix socket.
  uint16_t port = 0;  // The local one of a TCP socket.
};

// Returns 0 if the process has exited or cannot be inspected.
size_t count_descriptors(int process_id);
std::set<uint64_t> list_socket_inodes(int process_id);
// Omits the connections to this process. `tcp_inode` is that of one such TCP connection, or 0. Returns
// nothing if the process has exited or cannot be inspected.
std::optional<std::vector<ProcessChannel>> list_channels(int process_id, uint64_t tcp_inode);
// Whether another process of its getsid(2) session has both one of its sockets and a channel, and so can
// send a client's requests on its connection. One that has the socket `tcp_inode` needs no channel, because
// nothing tells which of them has connected. It searches for up to 500 ms.
bool shares_socket_with_relay(int process_id, uint64_t tcp_inode);
// Returns a process that has that socket, or 0.
int find_socket_owner(uint64_t inode);

}  // namespace twinblock
