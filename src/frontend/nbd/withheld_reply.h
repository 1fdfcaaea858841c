#pragma once

#include "base/file_descriptor.h"
#include "frontend/nbd/nbd_connection.h"

namespace twinblock {

// Keeps one read of an nbd-device in flight, so that a freeze of its queue stays pending while all other
// requests complete. It takes the next read of the first block, and sends the reply at its destruction,
// unless hand_over() has been called.
class WithheldReply final : private NbdConnection::ReplyInterceptor {
 public:
  explicit WithheldReply(NbdConnection& connection);
  WithheldReply(const WithheldReply&) = delete;
  WithheldReply& operator=(const WithheldReply&) = delete;
  ~WithheldReply() override;

  bool is_connected() const { return connection_ != nullptr; }
  // Empty until the read has completed.
  ByteSpan get_bytes() const { return reply_; }
  // Whether the kernel has read the replies to all its other requests.
  bool is_last_reply() const { return is_connected() && connection_->has_answered_all_requests(); }
  // Returns the socket, to which another process writes the reply. This one starts no request, and so sends
  // nothing, until confirm_delivery(). Without that call, the destructor closes the connection.
  // Precondition: is_last_reply().
  Result<FileDescriptor> hand_over();
  void confirm_delivery();

 private:
  bool intercept_reply(const nbd::Reply& header, ByteSpan data) override;
  bool holds_requests() const override { return is_handed_over_; }
  void handle_close() override { connection_ = nullptr; }

  NbdConnection* connection_;
  Buffer reply_;
  bool is_handed_over_ = false;
};

}  // namespace twinblock
