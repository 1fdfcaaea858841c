#pragma once

#include "io/task_scope.h"
#include "platform/uring/uring_environment.h"

namespace twinblock {

// A host NQN is no secret, and any local user can connect to a local port. This passes on a connection from
// any address of this machine only if its other socket belongs to root, as the kernel's do, or to the user of
// this process.
class PeerFilter {
 public:
  PeerFilter(UringEnvironment& environment, Network::AcceptCallback callback)
      : environment_(environment), callback_(std::move(callback)), checks_(environment) {}

  void accept_connection(std::unique_ptr<Stream> stream);

 private:
  static constexpr size_t kMaxPendingCount = 1024;

  Task<> check_connection(std::unique_ptr<Stream> stream);

  UringEnvironment& environment_;
  Network::AcceptCallback callback_;
  size_t pending_count_ = 0;
  TaskScope checks_;
};

}  // namespace twinblock
