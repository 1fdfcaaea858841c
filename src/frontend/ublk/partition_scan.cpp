#include "frontend/ublk/partition_scan.h"

#include <sys/socket.h>

#include "base/ids.h"
#include "frontend/nbd/nbd_protocol.h"

namespace twinblock {
namespace {

bool receive_exactly(int socket, void* data, size_t size_bytes) {
  for (size_t position = 0; position < size_bytes;) {
    // The delivery of another ublk request can interrupt the call.
    const ssize_t result =
        TEMP_FAILURE_RETRY(recv(socket, static_cast<char*>(data) + position, size_bytes - position, 0));
    if (result <= 0) return false;
    position += result;
  }
  return true;
}

bool read_from_daemon(int socket, uint64_t offset_bytes, MutableByteSpan data) {
  const nbd::Request request{.flags = 0,
                             .command = nbd::kRead,
                             .cookie = 0,
                             .offset_bytes = offset_bytes,
                             .size_bytes = data.size()};
  nbd::Reply reply{};
  return TEMP_FAILURE_RETRY(send(socket, &request, sizeof(request), MSG_NOSIGNAL)) == sizeof(request) &&
         receive_exactly(socket, &reply, sizeof(reply)) && reply.error == nbd::kSuccess &&
         receive_exactly(socket, data.data(), data.size());
}

}  // namespace

Task<> forward_reads(UblkChannel& channel, int nbd_socket) {
  UblkRing& ring = channel.get_ring();
  while (true) {
    // One request for each wait, so that another reader cannot delay the cancellation.
    co_await ring.wait_for_completion();
    const std::optional<UblkRing::Completion> completion = ring.take_completion();
    if (!completion || completion->result != UBLK_IO_RES_OK) continue;
    const ublksrv_io_desc request = channel.get_request(completion->tag);
    if (ublksrv_get_op(&request) != UBLK_IO_OP_READ) continue;
    const MutableByteSpan data(channel.get_buffer(completion->tag), size_t{request.nr_sectors} * kSectorSize);
    const bool has_data = read_from_daemon(nbd_socket, request.start_sector * kSectorSize, data);
    channel.queue_completion(completion->tag, has_data ? static_cast<int32_t>(data.size()) : -EIO);
    ring.submit_commands();
  }
}

}  // namespace twinblock
