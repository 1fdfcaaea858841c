// Linux frees the memory of a dead process before it closes its sockets, which takes 185 ms for each GiB. It
// releases a robust mutex first. So a small child process waits for such a mutex, and then shuts down the
// connections to the managers. It holds no other descriptor, and no safety property depends on it (G6).
// See journal/decisions/failover-latency.md.
#pragma once

#include <memory>

#include "io/network.h"
#include "platform/uring/uring_environment.h"

namespace twinblock {

class ExitSentinel {
 public:
  // Call while the process is small, and with its signals blocked. The child ends only with the process.
  static Result<ExitSentinel> start_process();

  // Wraps a network of plain sockets, and passes each outgoing connection to the child. This object and
  // `network` must outlive the result.
  std::unique_ptr<Network> watch_connections(Network& network) const;

 private:
  explicit ExitSentinel(FileDescriptor channel) : channel_(std::move(channel)) {}

  FileDescriptor channel_;
};

}  // namespace twinblock
