#pragma once

#include <csignal>
#include <initializer_list>

#include "platform/uring/uring_environment.h"

namespace twinblock {

// What a manager or target reports through notify_service_manager().
constexpr std::string_view kListeningNotification = "READY=1";
constexpr std::string_view kRegisteredNotification = "STATUS=registered";
// The main thread takes this name when it begins to stop, so that `cluster up` waits for the exit.
constexpr const char* kStoppingThreadName = "twinblock-stop";

// Delivers signals to an event loop. The constructor blocks them permanently, so construct it before any
// thread, and thus before any UringEnvironment. Child processes inherit the blocked set.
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
