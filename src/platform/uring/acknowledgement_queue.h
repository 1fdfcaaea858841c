#pragma once

#include "io/environment.h"

namespace twinblock {

// Sends the delayed TCP acknowledgements of a polling loop one at a time while it is idle, shortly before
// the kernel would. The kernel's timers expire together on its tick, so with thousands of nearly idle
// connections they stop a core for hundreds of microseconds (journal/decisions/deployment-latency.md).
class AcknowledgementQueue {
 public:
  // A socket with unacknowledged input. Unlink it after a send, which carries the acknowledgement.
  struct Entry : AutoUnlinkHook {
    int socket = -1;
    TimePoint due_time;
  };

  void add_socket(Entry& entry, int socket, TimePoint now);
  // Returns whether it made a system call.
  bool send_due_acknowledgement(TimePoint now);

 private:
  IntrusiveList<Entry> entries_;
};

}  // namespace twinblock
