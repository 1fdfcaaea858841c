#include "frontend/ublk/ublk_queue.h"

#include <fcntl.h>
#include <linux/ublk_cmd.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <unistd.h>

namespace twinblock {
namespace {

// Debian 12's header predates the ioctl encoding of the opcodes.
constexpr uint32_t kFetchRequest = _IOWR('u', UBLK_IO_FETCH_REQ, ublksrv_io_cmd);
constexpr uint32_t kCommitAndFetchRequest = _IOWR('u', UBLK_IO_COMMIT_AND_FETCH_REQ, ublksrv_io_cmd);

Status map_memory(MutableByteSpan& mapping, size_t size_bytes, int protection, int flags, int descriptor) {
  void* address = mmap(nullptr, size_bytes, protection, flags, descriptor, UBLKSRV_CMD_BUF_OFFSET);
  if (address == MAP_FAILED) return make_system_error(errno, "mmap for a ublk queue");
  mapping = {static_cast<std::byte*>(address), size_bytes};
  return {};
}

int to_error_number(ErrorCode code) {
  if (code == ErrorCode::kNoSpace) return ENOSPC;
  return code == ErrorCode::kReservationConflict ? EBADE : EIO;
}

}  // namespace

UblkQueue::UblkQueue(UringEnvironment& environment, std::shared_ptr<Export> exported)
    : environment_(environment), export_(std::move(exported)), requests_(environment), poller_(environment) {}

UblkQueue::~UblkQueue() {
  poller_.cancel_all();
  requests_.cancel_all();
  if (ring_.ring_fd >= 0) io_uring_queue_exit(&ring_);
  for (const MutableByteSpan mapping : {descriptors_, buffers_}) {
    if (!mapping.empty()) munmap(mapping.data(), mapping.size());
  }
}

Status UblkQueue::start(uint32_t device_index) {
  const std::string path = fmt::format("/dev/ublkc{}", device_index);
  character_device_ = FileDescriptor(open(path.c_str(), O_RDWR | O_CLOEXEC));
  if (!character_device_.is_valid()) return make_system_error(errno, "open " + path);
  TWINBLOCK_RETURN_IF_ERROR(map_memory(descriptors_, kDepth * sizeof(ublksrv_io_desc), PROT_READ,
                                       MAP_SHARED | MAP_POPULATE, character_device_.get()));
  TWINBLOCK_RETURN_IF_ERROR(map_memory(buffers_, size_t{kDepth} * kMaxRequestBytes, PROT_READ | PROT_WRITE,
                                       MAP_PRIVATE | MAP_ANONYMOUS, -1));
  if (const int result = io_uring_queue_init(kDepth, &ring_, 0); result < 0) {
    ring_.ring_fd = -1;
    return make_system_error(-result, "io_uring_setup for a ublk queue");
  }
  for (uint16_t tag = 0; tag < kDepth; ++tag) queue_command(kFetchRequest, tag, 0);
  submit_commands();
  poller_.spawn(poll_requests());
  return {};
}

Task<> UblkQueue::drain() {
  poller_.cancel_all();
  co_await requests_.wait_for_all();
  while (io_uring_sq_ready(&ring_) > 0) co_await sleep_for(environment_, 1ms);
}

Task<> UblkQueue::poll_requests() {
  while (true) {
    io_uring_cqe* completion = nullptr;
    while (io_uring_peek_cqe(&ring_, &completion) == 0) {
      const auto tag = static_cast<uint16_t>(completion->user_data);
      const int result = completion->res;
      io_uring_cqe_seen(&ring_, completion);
      if (result == UBLK_IO_RES_OK) {
        requests_.spawn(execute_request(tag));
      } else if (result != UBLK_IO_RES_ABORT) {
        spdlog::error("ublk command for {} failed: {}", export_->get_name(),
                      make_system_error(-result, "fetch"));
      }
    }
    co_await environment_.wait_until_readable(ring_.ring_fd);
  }
}

Task<> UblkQueue::execute_request(uint16_t tag) {
  const auto request = load_object<ublksrv_io_desc>(descriptors_.subspan(tag * sizeof(ublksrv_io_desc)));
  const uint64_t offset_bytes = request.start_sector * kSectorSize;
  const uint64_t size_bytes = uint64_t{request.nr_sectors} * kSectorSize;
  MutableByteSpan data;
  Status status = ErrorCode::kInvalidArgument;
  switch (ublksrv_get_op(&request)) {
    case UBLK_IO_OP_READ:
      data = {get_buffer(tag), size_bytes};
      status = co_await export_->read(offset_bytes, data);
      break;
    case UBLK_IO_OP_WRITE:
      data = {get_buffer(tag), size_bytes};
      status = co_await export_->write(offset_bytes, data);
      break;
    case UBLK_IO_OP_FLUSH:
      status = co_await export_->flush();
      break;
    case UBLK_IO_OP_DISCARD:
    case UBLK_IO_OP_WRITE_ZEROES:
      status = co_await export_->write_zeroes(offset_bytes, size_bytes);
      break;
    default:
      break;
  }
  queue_command(kCommitAndFetchRequest, tag,
                status.is_ok() ? static_cast<int32_t>(data.size()) : -to_error_number(status.get_code()));
}

void UblkQueue::queue_command(uint32_t opcode, uint16_t tag, int32_t result) {
  io_uring_sqe* entry = io_uring_get_sqe(&ring_);
  TWINBLOCK_CHECK(entry != nullptr);  // Each tag has at most one command.
  *entry = {.opcode = IORING_OP_URING_CMD, .fd = character_device_.get()};
  entry->cmd_op = opcode;
  entry->user_data = tag;
  const ublksrv_io_cmd command{
      .tag = tag, .result = result, .addr = reinterpret_cast<uintptr_t>(get_buffer(tag))};
  std::memcpy(reinterpret_cast<std::byte*>(entry) + offsetof(io_uring_sqe, cmd), &command, sizeof(command));
  environment_.schedule_when_idle(submission_);
}

void UblkQueue::submit_commands() {
  io_uring_submit(&ring_);
  // The kernel takes fewer entries if it is short of memory.
  if (io_uring_sq_ready(&ring_) > 0) environment_.arm_timer(retry_timer_, environment_.get_time() + 1ms);
}

}  // namespace twinblock
