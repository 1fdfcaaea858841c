#pragma once

#include <liburing.h>

#include <memory>

#include "frontend/export.h"
#include "io/task_scope.h"
#include "uring/uring_environment.h"

namespace twinblock {

// Serves the single hardware queue of a ublk device. It has a ring of its own, which the event loop polls, so
// a request reaches the client library without leaving the thread.
class UblkQueue {
 public:
  static constexpr uint16_t kDepth = 128;
  static constexpr uint32_t kMaxRequestBytes = 512 << 10;

  UblkQueue(UringEnvironment& environment, std::shared_ptr<Export> exported);
  ~UblkQueue();

  // Opens /dev/ublkc<device_index> and fetches a request for each tag.
  Status start(uint32_t device_index);
  // Completes the started requests. The kernel reissues the others to the next process.
  Task<> drain();

 private:
  Task<> poll_requests();
  Task<> execute_request(uint16_t tag);
  void queue_command(uint32_t opcode, uint16_t tag, int32_t result);
  void submit_commands();
  std::byte* get_buffer(uint16_t tag) const { return buffers_.data() + size_t{tag} * kMaxRequestBytes; }

  UringEnvironment& environment_;
  std::shared_ptr<Export> export_;
  io_uring ring_{.ring_fd = -1};
  FileDescriptor character_device_;
  MutableByteSpan descriptors_;
  MutableByteSpan buffers_;
  Callback submission_{[this] { submit_commands(); }};
  Timer retry_timer_{submission_};
  TaskScope requests_;
  TaskScope poller_;
};

}  // namespace twinblock
