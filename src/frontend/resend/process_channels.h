// The sockets and pipes through which a local process could receive the requests of a client of its own.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <vector>

namespace twinblock {

// A listening socket, an accepted Unix socket, a TCP connection, or a socket as the standard input.
// A socket that cannot be identified may be any of them, and counts as listening.
struct ProcessChannel {
  bool is_listening = false;
  int descriptor = 0;
  std::string path;   // Of a Unix socket.
  uint16_t port = 0;  // The local one of a TCP socket.
};

// Returns 0 if the process has exited or cannot be inspected.
size_t count_descriptors(int process_id);
std::set<uint64_t> list_socket_inodes(int process_id);
// Whether it can receive requests from another process through a pipe, and reply through a second one. The
// pipes that it has created itself, to its children or between its threads, are no such input.
bool has_pipe_channel(int process_id, bool ignores_standard_input);
// Returns nothing if the process has exited or cannot be inspected.
std::optional<std::vector<ProcessChannel>> list_channels(int process_id);

}  // namespace twinblock
