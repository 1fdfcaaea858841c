#pragma once

#include <liburing.h>

#include <optional>

#include "platform/uring/uring_environment.h"

namespace twinblock {

// An io_uring for the commands of the ublk driver, which the event loop's own ring waits for.
//
// Linux 6.12 deadlocks if it cancels a queue's commands while the serving thread can still run task work: the
// thread receives a request after the driver has requeued the others, and the driver waits for that request
// indefinitely, with the device's mutex held. So cancellation must start only once the thread is exiting:
//
// - The event loop polls an epoll instance, never the ring itself. With a poll of a ring pending, a killed
//   thread cancels all its commands before it is marked as exiting.
// - The ring of an existing device is not closed; see leave_open().
class UblkRing {
 public:
  struct Completion {
    uint16_t tag;
    int result;
  };

  explicit UblkRing(UringEnvironment& environment) : environment_(environment) {}
  UblkRing(const UblkRing&) = delete;
  UblkRing& operator=(const UblkRing&) = delete;
  ~UblkRing();

  // Returns a negative errno value on failure.
  int open(unsigned entry_count, unsigned setup_flags);
  // Leaves the ring to be closed by exec or exit.
  void leave_open() { ring_.ring_fd = -1; }

  // Precondition: fewer than `entry_count` commands are unsubmitted.
  void queue_command(const FileDescriptor& device, uint32_t opcode, uint16_t tag, ByteSpan command);
  // Returns a negative errno value on failure. The kernel takes fewer commands if it is short of memory.
  int submit_commands() { return io_uring_submit(&ring_); }
  bool has_unsubmitted_commands() const { return io_uring_sq_ready(&ring_) > 0; }
  std::optional<Completion> take_completion();
  // May return although there is no completion.
  Task<> wait_for_completion() { return environment_.wait_until_readable(epoll_.get()); }

 private:
  UringEnvironment& environment_;
  io_uring ring_{.ring_fd = -1};
  FileDescriptor epoll_;
};

}  // namespace twinblock
