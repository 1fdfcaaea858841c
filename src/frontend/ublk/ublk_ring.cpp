#include "frontend/ublk/ublk_ring.h"

#include <sys/epoll.h>

namespace twinblock {

UblkRing::~UblkRing() {
  if (ring_.ring_fd >= 0) io_uring_queue_exit(&ring_);
}

int UblkRing::open(unsigned entry_count, unsigned setup_flags) {
  if (const int result = io_uring_queue_init(entry_count, &ring_, setup_flags); result < 0) {
    ring_.ring_fd = -1;
    return result;
  }
  epoll_ = FileDescriptor(epoll_create1(EPOLL_CLOEXEC));
  epoll_event event{.events = EPOLLIN};
  const bool is_added =
      epoll_.is_valid() && epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, ring_.ring_fd, &event) == 0;
  return is_added ? 0 : -errno;
}

void UblkRing::queue_command(const FileDescriptor& device, uint32_t opcode, uint16_t tag, ByteSpan command) {
  io_uring_sqe* entry = io_uring_get_sqe(&ring_);
  TWINBLOCK_CHECK(entry != nullptr);
  *entry = {.opcode = IORING_OP_URING_CMD, .fd = device.get()};
  entry->cmd_op = opcode;
  entry->user_data = tag;
  std::ranges::copy(command, reinterpret_cast<std::byte*>(entry) + offsetof(io_uring_sqe, cmd));
}

std::optional<UblkRing::Completion> UblkRing::take_completion() {
  io_uring_cqe* entry = nullptr;
  if (io_uring_peek_cqe(&ring_, &entry) != 0) return std::nullopt;
  const Completion completion{.tag = static_cast<uint16_t>(entry->user_data), .result = entry->res};
  io_uring_cqe_seen(&ring_, entry);
  return completion;
}

}  // namespace twinblock
