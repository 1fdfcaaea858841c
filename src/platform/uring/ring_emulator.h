// Executes io_uring requests where a seccomp filter denies io_uring: polls with epoll, and each file
// operation on a thread of its own. That is too slow for block data, so only administrative commands use it.
#pragma once

#include <liburing.h>

#include <map>
#include <memory>
#include <vector>

#include "base/file_descriptor.h"
#include "base/status.h"
#include "base/time.h"

namespace twinblock {

class RingEmulator {
 public:
  // The fields of an io_uring_cqe.
  struct Completion {
    uint64_t id = 0;
    int result = 0;
    unsigned flags = 0;
  };

  static Result<std::unique_ptr<RingEmulator>> create();

  void start_request(const io_uring_sqe& request, uint64_t id);
  // Waits up to `timeout` for the first completion, and returns all.
  std::vector<Completion> take_completions(Duration timeout);
  bool has_completions() const;

 private:
  // Shared with the threads, which a hung drive can keep beyond the emulator's lifetime.
  struct CompletionQueue;
  struct Poll {
    FileDescriptor duplicate;  // epoll accepts each descriptor once, and a socket can have two polls.
    bool is_multishot = false;
  };

  void start_poll(const io_uring_sqe& request, uint64_t id);
  void remove_poll(uint64_t id);
  void start_file_operation(const io_uring_sqe& request, uint64_t id);

  FileDescriptor epoll_;
  std::shared_ptr<CompletionQueue> queue_;
  std::map<uint64_t, Poll> polls_;  // By request id.
};

}  // namespace twinblock
