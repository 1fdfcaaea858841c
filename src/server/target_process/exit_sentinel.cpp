#include "server/target_process/exit_sentinel.h"

#include <poll.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <future>
#include <thread>
#include <vector>

#include "platform/uring/socket_stream.h"

namespace twinblock {
namespace {

// One descriptor in an empty datagram.
struct DescriptorMessage {
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  msghdr header{.msg_control = control.data(), .msg_controllen = control.size()};
};

// If this fails, only the kernel closes the socket.
void send_socket(int channel, int socket) {
  DescriptorMessage message;
  cmsghdr* rights = CMSG_FIRSTHDR(&message.header);
  rights->cmsg_len = CMSG_LEN(sizeof(socket));
  rights->cmsg_level = SOL_SOCKET;
  rights->cmsg_type = SCM_RIGHTS;
  std::memcpy(CMSG_DATA(rights), &socket, sizeof(socket));
  sendmsg(channel, &message.header, MSG_DONTWAIT | MSG_NOSIGNAL);
}

// A stream shuts its socket down when it closes, so the peer does not wait for this copy.
void update_sockets(int channel, std::vector<FileDescriptor>& sockets) {
  for (DescriptorMessage message;
       recvmsg(channel, &message.header, MSG_DONTWAIT) == 0 && CMSG_FIRSTHDR(&message.header) != nullptr;) {
    int socket = -1;
    std::memcpy(&socket, CMSG_DATA(CMSG_FIRSTHDR(&message.header)), sizeof(socket));
    sockets.emplace_back(socket);
  }
  std::erase_if(sockets, [](const FileDescriptor& socket) {
    pollfd state{.fd = socket.get()};
    return poll(&state, 1, 0) > 0;
  });
}

[[noreturn]] void run_sentinel(pthread_mutex_t* mutex, int channel) {
  prctl(PR_SET_NAME, "exit-sentinel");
  dup2(channel, STDIN_FILENO);
  closefrom(STDIN_FILENO + 1);
  std::vector<FileDescriptor> sockets;
  for (int result = ETIMEDOUT; result != EOWNERDEAD; update_sockets(STDIN_FILENO, sockets)) {
    if (result != ETIMEDOUT) _exit(EXIT_FAILURE);
    timespec deadline{};
    clock_gettime(CLOCK_MONOTONIC, &deadline);
    ++deadline.tv_sec;
    result = pthread_mutex_clocklock(mutex, CLOCK_MONOTONIC, &deadline);
  }
  for (const FileDescriptor& socket : sockets) shutdown(socket.get(), SHUT_RDWR);
  _exit(EXIT_SUCCESS);
}

// The owner is an idle thread, because a shard's thread first cancels all its io_uring requests.
void lock_until_exit(pthread_mutex_t* mutex) {
  pthread_mutexattr_t attributes;
  pthread_mutexattr_init(&attributes);
  pthread_mutexattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
  pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
  pthread_mutex_init(mutex, &attributes);
  std::promise<void> promise;
  const std::future<void> acquisition = promise.get_future();
  std::thread([mutex, promise = std::move(promise)]() mutable {
    prctl(PR_SET_NAME, "exit-mutex");
    pthread_mutex_lock(mutex);
    promise.set_value();
    for (;;) pause();
  }).detach();
  acquisition.wait();
}

class WatchedNetwork final : public Network {
 public:
  WatchedNetwork(Network& network, int channel) : network_(network), channel_(channel) {}

  Result<std::unique_ptr<Listener>> listen(const std::string& address, AcceptCallback callback) override {
    return network_.listen(address, std::move(callback));
  }
  Task<Result<std::unique_ptr<Stream>>> connect(std::string address, TimePoint deadline) override {
    auto stream = co_await network_.connect(std::move(address), deadline);
    if (stream.is_ok()) send_socket(channel_, dynamic_cast<SocketStream&>(**stream).duplicate_socket().get());
    co_return stream;
  }
  void prefetch_host(const std::string& host_name) override { network_.prefetch_host(host_name); }

 private:
  Network& network_;
  int channel_;
};

}  // namespace

Result<ExitSentinel> ExitSentinel::start_process() {
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0, ends.data()) != 0)
    return make_system_error(errno, "socketpair");
  FileDescriptor sender(ends[0]);
  const FileDescriptor receiver(ends[1]);
  void* memory =
      mmap(nullptr, sizeof(pthread_mutex_t), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) return make_system_error(errno, "mmap");
  auto* mutex = static_cast<pthread_mutex_t*>(memory);
  lock_until_exit(mutex);
  const pid_t process_id = fork();
  if (process_id < 0) return make_system_error(errno, "fork");
  if (process_id == 0) run_sentinel(mutex, receiver.get());
  return ExitSentinel(std::move(sender));
}

std::unique_ptr<Network> ExitSentinel::watch_connections(Network& network) const {
  return std::make_unique<WatchedNetwork>(network, channel_.get());
}

}  // namespace twinblock
