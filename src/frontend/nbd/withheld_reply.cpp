#include "frontend/nbd/withheld_reply.h"

#include "platform/uring/socket_stream.h"

namespace twinblock {

WithheldReply::WithheldReply(NbdConnection& connection) : connection_(&connection) {
  connection.set_interceptor(this);
}

WithheldReply::~WithheldReply() {
  if (!is_connected()) return;
  if (is_handed_over_) {
    connection_->close();  // The kernel may or may not have the reply, and resends the read if not.
  } else {
    if (!reply_.empty()) connection_->send(reply_);
    connection_->set_interceptor(nullptr);
  }
}

Result<FileDescriptor> WithheldReply::hand_over() {
  FileDescriptor socket = dynamic_cast<SocketStream&>(connection_->get_stream()).duplicate_socket();
  if (!socket.is_valid()) return make_system_error(errno, "duplicate the socket of an nbd-device");
  is_handed_over_ = true;
  return socket;
}

void WithheldReply::confirm_delivery() {
  if (is_connected()) std::exchange(connection_, nullptr)->set_interceptor(nullptr);
}

bool WithheldReply::intercept_reply(const nbd::Reply& header, ByteSpan data) {
  if (!reply_.empty()) return false;
  reply_.append(get_object_bytes(header));
  if (header.error == nbd::kSuccess) reply_.append(data);
  return true;
}

}  // namespace twinblock
