#include "frontend/nvme_tcp/sector_receive.h"

#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/utsname.h>

#include <cstring>
#include <vector>

#include "base/ids.h"
#include "frontend/nvme_tcp/pdu.h"
#include "platform/uring/socket_stream.h"

namespace twinblock::nvme {
namespace {

// Each message of recvmmsg() is a copy of its own. Precondition: the socket has space.size() bytes.
bool receive_pieces(int socket, MutableByteSpan space, size_t first_piece_bytes) {
  std::vector<iovec> pieces;
  for (size_t max_bytes = first_piece_bytes; !space.empty(); max_bytes = kSectorSize) {
    pieces.push_back({space.data(), std::min(max_bytes, space.size())});
    space = space.subspan(pieces.back().iov_len);
  }
  std::vector<mmsghdr> messages;
  messages.reserve(pieces.size());
  for (iovec& piece : pieces) messages.push_back({.msg_hdr = {.msg_iov = &piece, .msg_iovlen = 1}});
  for (std::span<mmsghdr> rest = messages; !rest.empty();) {
    const int count = recvmmsg(socket, rest.data(), rest.size(), MSG_DONTWAIT, nullptr);
    if (count <= 0) return false;
    rest = rest.subspan(count);
  }
  return std::ranges::all_of(
      messages, [](const mmsghdr& message) { return message.msg_len == message.msg_hdr.msg_iov->iov_len; });
}

}  // namespace

ssize_t receive_by_sector(int socket, ByteSpan earlier_bytes, MutableByteSpan space) {
  int available_bytes = 0;
  ioctl(socket, FIONREAD, &available_bytes);
  if (available_bytes <= 0) return recv(socket, space.data(), 1, MSG_DONTWAIT);

  // Positions count from the start of earlier_bytes.
  size_t position = earlier_bytes.size();
  const size_t end = position + std::min<size_t>(available_bytes, space.size());
  const auto receive_until = [&](size_t limit, size_t sector_origin) {
    limit = std::min(limit, end);
    if (position >= limit) return true;
    const size_t first_piece_bytes = position < sector_origin
                                         ? sector_origin + kSectorSize - position
                                         : kSectorSize - (position - sector_origin) % kSectorSize;
    const size_t start = std::exchange(position, limit);
    return receive_pieces(socket, space.subspan(start - earlier_bytes.size(), limit - start),
                          first_piece_bytes);
  };
  bool is_open = true;
  for (size_t pdu_start = 0; is_open && position < end;) {
    is_open = receive_until(pdu_start + sizeof(PduHeader), pdu_start);
    if (!is_open || position == end) break;
    std::array<std::byte, sizeof(PduHeader)> header_bytes{};
    for (size_t index = pdu_start; std::byte & byte : header_bytes) {
      byte = index < earlier_bytes.size() ? earlier_bytes[index] : space[index - earlier_bytes.size()];
      ++index;
    }
    const auto header = load_object<PduHeader>(header_bytes);
    const size_t data_start = pdu_start + header.data_offset;
    pdu_start +=
        std::max<size_t>(header.size_bytes, sizeof(PduHeader));  // The queue refuses an invalid size.
    is_open = receive_until(pdu_start, data_start);
  }
  if (is_open) return static_cast<ssize_t>(position - earlier_bytes.size());
  errno = ECONNRESET;  // Only a reset discards bytes that have arrived.
  return -1;
}

void enable_sector_receive(Stream& stream) {
  if (utsname system{}; uname(&system) == 0 && strverscmp(system.release, "6.5") < 0)
    dynamic_cast<SocketStream&>(stream).set_receive_function(receive_by_sector);
}

}  // namespace twinblock::nvme
