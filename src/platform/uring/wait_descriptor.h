#pragma once

#include "base/file_descriptor.h"
#include "platform/uring/ring.h"

namespace twinblock {

// An epoll descriptor that is readable while an event loop must run. The ring's own descriptor cannot serve:
// it reports no timers, and deferred completions do not wake those who poll it.
class WaitDescriptor {
 public:
  static Result<WaitDescriptor> create(Ring& ring);

  int get_descriptor() const { return epoll_.get(); }
  void set_readable();
  // Makes it unreadable until `deadline` or the next completion of the ring.
  void reset_until(TimePoint deadline);

 private:
  FileDescriptor epoll_;
  FileDescriptor event_;
  FileDescriptor timer_;
  TimePoint deadline_ = kNoDeadline;
  bool is_set_ = false;
};

}  // namespace twinblock
