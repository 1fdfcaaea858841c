#pragma once

#include <csignal>
#include <initializer_list>

#include "uring/uring_environment.h"

namespace twinblock {

// Delivers signals to an event loop. The constructor blocks them for good, so construct it before any thread,
// and thus before any UringEnvironment. Child processes inherit the blocked set.
class SignalReceiver {
 public:
  explicit SignalReceiver(std::initializer_list<int> signals = {SIGTERM, SIGINT});

  // Returns the signal number.
  Task<int> wait_for_signal(UringEnvironment& environment) const;

 private:
  FileDescriptor signal_file_;
};

// Sends `state`, such as "READY=1", to systemd if it started this process with Type=notify.
void notify_service_manager(std::string_view state);

}  // namespace twinblock
