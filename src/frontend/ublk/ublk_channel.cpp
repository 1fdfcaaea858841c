#include "frontend/ublk/ublk_channel.h"

#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/mman.h>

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

}  // namespace

UblkChannel::~UblkChannel() {
  if (!is_device_deleted_) {
    ring_.leave_open();
    return;
  }
  for (const MutableByteSpan mapping : {descriptors_, buffers_}) {
    if (!mapping.empty()) munmap(mapping.data(), mapping.size());
  }
}

Status UblkChannel::open_device(uint32_t device_index) {
  const std::string path = fmt::format("/dev/ublkc{}", device_index);
  character_device_ = FileDescriptor(open(path.c_str(), O_RDWR | O_CLOEXEC));
  if (!character_device_.is_valid()) return make_system_error(errno, "open " + path);
  TWINBLOCK_RETURN_IF_ERROR(map_memory(buffers_, size_t{kDepth} * kMaxRequestBytes, PROT_READ | PROT_WRITE,
                                       MAP_PRIVATE | MAP_ANONYMOUS, -1));
  if (const int result = ring_.open(kDepth, 0); result < 0) {
    return make_system_error(-result, "create the ring of a ublk queue");
  }
  for (uint16_t tag = 0; tag < kDepth; ++tag) queue_command(kFetchRequest, tag, 0);
  while (ring_.has_unsubmitted_commands()) {
    if (const int result = ring_.submit_commands(); result < 0)
      return make_system_error(-result, "fetch from " + path);
  }
  // The driver binds the device to the first process that maps this, and undoes that only in a recovery that
  // follows the fetches. In the other order, a kill between the two would leave the device unrecoverable.
  TWINBLOCK_RETURN_IF_ERROR(map_memory(descriptors_, kDepth * sizeof(ublksrv_io_desc), PROT_READ,
                                       MAP_SHARED | MAP_POPULATE, character_device_.get()));
  return {};
}

void UblkChannel::queue_completion(uint16_t tag, int32_t result) {
  queue_command(kCommitAndFetchRequest, tag, result);
}

void UblkChannel::queue_command(uint32_t opcode, uint16_t tag, int32_t result) {
  const ublksrv_io_cmd command{
      .tag = tag, .result = result, .addr = reinterpret_cast<uintptr_t>(get_buffer(tag))};
  ring_.queue_command(character_device_, opcode, tag, get_object_bytes(command));  // At most one per tag.
}

}  // namespace twinblock
