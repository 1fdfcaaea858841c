#include "cli/process_support.h"

#include <sys/resource.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

namespace twinblock {

uint64_t raise_open_file_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const rlimit raised_limit{limit.rlim_max, limit.rlim_max};
  return setrlimit(RLIMIT_NOFILE, &raised_limit) == 0 ? limit.rlim_max : limit.rlim_cur;
}

SignalReceiver::SignalReceiver(std::initializer_list<int> signals) {
  sigset_t signal_set;
  sigemptyset(&signal_set);
  for (const int signal_number : signals) sigaddset(&signal_set, signal_number);
  pthread_sigmask(SIG_BLOCK, &signal_set, nullptr);
  file_descriptor_ = signalfd(-1, &signal_set, SFD_NONBLOCK | SFD_CLOEXEC);
  TWINBLOCK_CHECK(file_descriptor_ >= 0);
}

SignalReceiver::~SignalReceiver() { close(file_descriptor_); }

Task<int> SignalReceiver::wait_for_signal(UringEnvironment& environment) const {
  signalfd_siginfo information{};
  while (read(file_descriptor_, &information, sizeof(information)) != sizeof(information))
    co_await environment.wait_until_readable(file_descriptor_);
  co_return static_cast<int>(information.ssi_signo);
}

void notify_service_manager(std::string_view state) {
  const char* variable = std::getenv("NOTIFY_SOCKET");
  const std::string_view path = variable == nullptr ? "" : variable;
  sockaddr_un address{.sun_family = AF_UNIX};
  if (path.empty() || path.size() > sizeof(address.sun_path)) return;
  path.copy(address.sun_path, path.size());
  if (path.front() == '@') address.sun_path[0] = '\0';
  const int descriptor = socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0);
  if (descriptor < 0) return;
  sendto(descriptor, state.data(), state.size(), MSG_DONTWAIT, reinterpret_cast<const sockaddr*>(&address),
         offsetof(sockaddr_un, sun_path) + path.size());
  close(descriptor);
}

}  // namespace twinblock
