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

constexpr Duration kDrainTimeout = 11s;  // Longer than the IO timeout.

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
    : environment_(environment),
      session_(std::move(exported), *this, WriteRecord::Protocol::kUblk, kDepth),
      ring_(environment),
      requests_(environment),
      poller_(environment) {}

UblkQueue::~UblkQueue() {
  poller_.cancel_all();
  requests_.cancel_all();
  if (!is_device_deleted_) {
    ring_.leave_open();
    return;
  }
  for (const MutableByteSpan mapping : {descriptors_, buffers_}) {
    if (!mapping.empty()) munmap(mapping.data(), mapping.size());
  }
}

Status UblkQueue::start(uint32_t device_index) {
  const std::string path = fmt::format("/dev/ublkc{}", device_index);
  character_device_ = FileDescriptor(open(path.c_str(), O_RDWR | O_CLOEXEC));
  if (!character_device_.is_valid()) return make_system_error(errno, "open " + path);
  TWINBLOCK_RETURN_IF_ERROR(map_memory(buffers_, size_t{kDepth} * kMaxRequestBytes, PROT_READ | PROT_WRITE,
                                       MAP_PRIVATE | MAP_ANONYMOUS, -1));
  if (const int result = ring_.open(kDepth, 0); result < 0) {
    return make_system_error(-result, "create the ring of a ublk queue");
  }
  for (uint16_t tag = 0; tag < kDepth; ++tag) queue_command(kFetchRequest, tag, 0);
  submit_commands();
  // The driver binds the device to the first process that maps this, and undoes that only in a recovery that
  // follows the fetches. In the other order, a kill between the two would leave the device unrecoverable.
  TWINBLOCK_RETURN_IF_ERROR(map_memory(descriptors_, kDepth * sizeof(ublksrv_io_desc), PROT_READ,
                                       MAP_SHARED | MAP_POPULATE, character_device_.get()));
  poller_.spawn(poll_requests());
  return {};
}

Task<> UblkQueue::drain() {
  poller_.cancel_all();
  // All other exports wait meanwhile, and a volume's limit can delay a request for any time.
  const TimePoint deadline = environment_.get_time() + kDrainTimeout;
  const Attachment& attachment = session_.get_export().get_attachment();
  while (request_count_ > attachment.get_rate_limited_count() && environment_.get_time() < deadline)
    co_await sleep_for(environment_, 1ms);
  requests_.cancel_all();
  request_count_ = 0;
  while (ring_.has_unsubmitted_commands()) co_await sleep_for(environment_, 1ms);
}

void UblkQueue::check_access() {
  if (!poller_.is_empty()) start_requests();
}

Task<> UblkQueue::poll_requests() {
  while (true) {
    start_requests();
    co_await ring_.wait_for_completion();
  }
}

void UblkQueue::start_requests() {
  // F4: the requests that are in the ring arrived before this process learned of the loss.
  const bool was_access_lost = session_.update_access();
  while (const std::optional<UblkRing::Completion> completion = ring_.take_completion()) {
    if (completion->result == UBLK_IO_RES_OK) {
      ExportRequest request(session_, completion->tag);
      if (was_access_lost || is_aborting_writes_) request.abort_writes();
      requests_.spawn(execute_request(completion->tag, std::move(request)));
    } else if (completion->result != UBLK_IO_RES_ABORT) {
      spdlog::error("ublk command for {} failed: {}", session_.get_export().get_name(),
                    make_system_error(-completion->result, "fetch"));
    }
  }
}

Task<> UblkQueue::execute_request(uint16_t tag, ExportRequest bound_request) {
  const auto request = load_object<ublksrv_io_desc>(descriptors_.subspan(tag * sizeof(ublksrv_io_desc)));
  const uint64_t offset_bytes = request.start_sector * kSectorSize;
  const uint64_t size_bytes = uint64_t{request.nr_sectors} * kSectorSize;
  ++request_count_;
  MutableByteSpan data;
  Status status = ErrorCode::kInvalidArgument;
  switch (ublksrv_get_op(&request)) {
    case UBLK_IO_OP_READ:
      data = {get_buffer(tag), size_bytes};
      status = co_await bound_request.read(offset_bytes, data);
      break;
    case UBLK_IO_OP_WRITE:
      data = {get_buffer(tag), size_bytes};
      status = co_await bound_request.write(offset_bytes, data);
      break;
    case UBLK_IO_OP_FLUSH:
      status = co_await session_.get_export().flush();
      break;
    case UBLK_IO_OP_DISCARD:
    case UBLK_IO_OP_WRITE_ZEROES:
      status = co_await bound_request.write_zeroes(offset_bytes, size_bytes);
      break;
    default:
      break;
  }
  --request_count_;
  bound_request.record_reply();
  queue_command(kCommitAndFetchRequest, tag,
                status.is_ok() ? static_cast<int32_t>(data.size()) : -to_error_number(status.get_code()));
}

void UblkQueue::queue_command(uint32_t opcode, uint16_t tag, int32_t result) {
  const ublksrv_io_cmd command{
      .tag = tag, .result = result, .addr = reinterpret_cast<uintptr_t>(get_buffer(tag))};
  ring_.queue_command(character_device_, opcode, tag, get_object_bytes(command));  // At most one per tag.
  environment_.schedule_when_idle(submission_);
}

void UblkQueue::submit_commands() {
  ring_.submit_commands();
  if (has_delivered_replies()) {
    session_.confirm_all_replies();
  } else {
    environment_.arm_timer(retry_timer_, environment_.get_time() + 1ms);
  }
}

}  // namespace twinblock
