// A client of the data protocol without the client library, so that tests can send what the library never
// would: old epochs, fenced attachments and malformed requests.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "io/synchronization.h"
#include "protocol/data_message.h"

namespace twinblock::test {

struct RawRequest {
  RequestHeader header;
  RunList runs;
  std::string data;

  // Appends a block filled with `fill`, or a zero run if `fill` is 0.
  void add_run(uint32_t first_block, uint32_t block_count, Version version, char fill, uint32_t flags = 0);
};

struct RawReply {
  ReplyHeader header;  // The code is kTimeout without a reply, and kUnavailable after a disconnection.
  RunList runs;
  std::string data;
};

class RawClient final : private StreamHandler {
 public:
  RawClient(Environment& environment, std::unique_ptr<Stream> stream);

  // Returns the request id.
  uint32_t send(const RawRequest& request);
  Task<RawReply> receive(uint32_t request_id, Duration timeout = 10s);
  bool has_reply(uint32_t request_id) const { return replies_.contains(request_id); }
  size_t get_reply_count() const { return replies_.size(); }
  bool is_closed() const { return is_closed_; }
  Stream& get_stream() { return *stream_; }

 private:
  size_t on_receive(ByteSpan bytes) override;
  void on_close(const Status& status) override;

  Environment& environment_;
  std::unique_ptr<Stream> stream_;
  uint32_t last_request_id_ = 0;
  bool is_closed_ = false;
  std::map<uint32_t, RawReply> replies_;
  WaitQueue events_;
};

}  // namespace twinblock::test
