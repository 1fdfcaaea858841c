#include "platform/uring/ring_emulator.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <mutex>
#include <span>
#include <system_error>
#include <thread>
#include <utility>

namespace twinblock {
namespace {

constexpr uint64_t kQueueEventId = 0;  // No request has it.
constexpr int kMaxEventCount = 64;

// Returns the result of the system call, with errno set if it is negative.
ssize_t call_file_operation(const io_uring_sqe& request) {
  const auto offset_bytes = static_cast<off_t>(request.off);
  // NOLINTNEXTLINE(performance-no-int-to-ptr): io_uring stores the buffer's address as an integer.
  const iovec buffer{reinterpret_cast<void*>(request.addr), request.len};
  switch (request.opcode) {
    case IORING_OP_READ:
      return preadv2(request.fd, &buffer, 1, offset_bytes, request.rw_flags);
    case IORING_OP_WRITE:
      return pwritev2(request.fd, &buffer, 1, offset_bytes, request.rw_flags);
    case IORING_OP_FSYNC:
      return fsync(request.fd);
    case IORING_OP_FALLOCATE:
      return fallocate(request.fd, static_cast<int>(request.len), offset_bytes,
                       static_cast<off_t>(request.addr));
    case IORING_OP_FADVISE:
      errno = posix_fadvise(request.fd, offset_bytes, request.len, static_cast<int>(request.fadvise_advice));
      return errno == 0 ? 0 : -1;
    default:
      errno = ENOSYS;
      return -1;
  }
}

int execute_file_operation(const io_uring_sqe& request) {
  for (;;) {
    if (const ssize_t result = call_file_operation(request); result >= 0) return static_cast<int>(result);
    if (errno != EINTR) return -errno;
  }
}

}  // namespace

struct RingEmulator::CompletionQueue {
  void add_completion(uint64_t id, int result) {
    const std::lock_guard lock(mutex);
    completions.push_back({id, result});
    eventfd_write(event.get(), 1);
  }
  std::vector<Completion> take_completions() {
    const std::lock_guard lock(mutex);
    eventfd_t count = 0;
    eventfd_read(event.get(), &count);
    return std::exchange(completions, {});
  }

  FileDescriptor event{eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)};
  std::mutex mutex;
  std::vector<Completion> completions;
};

Result<std::unique_ptr<RingEmulator>> RingEmulator::create() {
  auto emulator = std::make_unique<RingEmulator>();
  emulator->epoll_ = FileDescriptor(epoll_create1(EPOLL_CLOEXEC));
  if (!emulator->epoll_.is_valid()) return make_system_error(errno, "epoll_create1");
  emulator->queue_ = std::make_shared<CompletionQueue>();
  if (!emulator->queue_->event.is_valid()) return make_system_error(errno, "eventfd");
  epoll_event event{.events = EPOLLIN, .data = {.u64 = kQueueEventId}};
  if (epoll_ctl(emulator->epoll_.get(), EPOLL_CTL_ADD, emulator->queue_->event.get(), &event) != 0)
    return make_system_error(errno, "epoll_ctl");
  return emulator;
}

void RingEmulator::start_request(const io_uring_sqe& request, uint64_t id) {
  if (request.opcode == IORING_OP_POLL_ADD) return start_poll(request, id);
  if (request.opcode == IORING_OP_ASYNC_CANCEL) return remove_poll(request.addr);
  start_file_operation(request, id);
}

void RingEmulator::start_poll(const io_uring_sqe& request, uint64_t id) {
  Poll poll{FileDescriptor(fcntl(request.fd, F_DUPFD_CLOEXEC, 0)),
            (request.len & IORING_POLL_ADD_MULTI) != 0};
  epoll_event event{.events = request.poll32_events | EPOLLET, .data = {.u64 = id}};
  if (!poll.duplicate.is_valid() || epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, poll.duplicate.get(), &event) != 0)
    return queue_->add_completion(id, -errno);
  polls_.emplace(id, std::move(poll));
}

void RingEmulator::remove_poll(uint64_t id) {
  if (const auto entry = polls_.extract(id))
    epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, entry.mapped().duplicate.get(), nullptr);
}

void RingEmulator::start_file_operation(const io_uring_sqe& request, uint64_t id) {
  try {
    std::thread([request, id, queue = queue_] {
      queue->add_completion(id, execute_file_operation(request));
    }).detach();
  } catch (const std::system_error&) {
    queue_->add_completion(id, -ECANCELED);  // The result of io_uring when it cannot create a worker.
  }
}

std::vector<RingEmulator::Completion> RingEmulator::take_completions(Duration timeout) {
  std::array<epoll_event, kMaxEventCount> events{};
  const auto timeout_ms = static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(timeout).count());
  const int event_count = epoll_wait(epoll_.get(), events.data(), kMaxEventCount, timeout_ms);
  TWINBLOCK_CHECK(event_count >= 0 || errno == EINTR);
  std::vector<Completion> completions = queue_->take_completions();
  for (const epoll_event& event : std::span(events).first(std::max(event_count, 0))) {
    const uint64_t id = event.data.u64;
    if (id == kQueueEventId) continue;
    const bool is_multishot = polls_.at(id).is_multishot;
    completions.push_back({id, static_cast<int>(event.events), is_multishot ? IORING_CQE_F_MORE : 0});
    if (!is_multishot) remove_poll(id);
  }
  return completions;
}

bool RingEmulator::has_completions() const {
  pollfd request{.fd = epoll_.get(), .events = POLLIN};
  return poll(&request, 1, 0) > 0;
}

}  // namespace twinblock
