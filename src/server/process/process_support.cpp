#include "server/process/process_support.h"

#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

namespace twinblock {

SignalReceiver::SignalReceiver(std::initializer_list<int> signals) {
  sigset_t signal_set;
  sigemptyset(&signal_set);
  for (const int signal_number : signals) sigaddset(&signal_set, signal_number);
  pthread_sigmask(SIG_BLOCK, &signal_set, nullptr);
  signal_file_ = FileDescriptor(signalfd(-1, &signal_set, SFD_NONBLOCK | SFD_CLOEXEC));
  TWINBLOCK_CHECK(signal_file_.is_valid());
}

Task<int> SignalReceiver::wait_for_signal(UringEnvironment& environment) const {
  signalfd_siginfo information{};
  while (read(signal_file_.get(), &information, sizeof(information)) != sizeof(information))
    co_await environment.wait_until_readable(signal_file_.get());
  co_return static_cast<int>(information.ssi_signo);
}

void notify_service_manager(std::string_view state) {
  const char* variable = std::getenv("NOTIFY_SOCKET");
  const std::string_view path = variable == nullptr ? "" : variable;
  sockaddr_un address{.sun_family = AF_UNIX};
  if (path.empty() || path.size() > sizeof(address.sun_path)) return;
  path.copy(address.sun_path, path.size());
  if (path.front() == '@') address.sun_path[0] = '\0';
  const FileDescriptor sender(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  sendto(sender.get(), state.data(), state.size(), 0, reinterpret_cast<const sockaddr*>(&address),
         offsetof(sockaddr_un, sun_path) + path.size());
}

}  // namespace twinblock
