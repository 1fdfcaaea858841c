#include "target_support/raw_client.h"

#include "base/checksum.h"

namespace twinblock::test {

void RawRequest::add_run(uint32_t first_block, uint32_t block_count, Version version, char fill,
                         uint32_t flags) {
  if (fill == 0) {
    runs.push_back({first_block, block_count, version, 0, flags | kRunZero});
    return;
  }
  const std::string block(kBlockSize, fill);
  for (uint32_t offset = 0; offset < block_count; ++offset) {
    runs.push_back({first_block + offset, 1, version, compute_crc32c(to_bytes(block)), flags});
    data += block;
  }
}

RawClient::RawClient(Environment& environment, std::unique_ptr<Stream> stream)
    : environment_(environment), stream_(std::move(stream)), events_(environment) {
  stream_->set_handler(*this);
}

uint32_t RawClient::send(const RawRequest& request) {
  RequestHeader header = request.header;
  header.request_id = ++last_request_id_;
  send_message(*stream_, header, to_span(request.runs), to_bytes(request.data));
  return header.request_id;
}

Task<RawReply> RawClient::receive(uint32_t request_id, Duration timeout) {
  const TimePoint deadline = environment_.get_time() + timeout;
  while (!has_reply(request_id)) {
    if (is_closed_) co_return RawReply{{.code = ErrorCode::kUnavailable}};
    if (!co_await events_.wait(deadline)) co_return RawReply{{.code = ErrorCode::kTimeout}};
  }
  co_return std::move(replies_.extract(request_id).mapped());
}

size_t RawClient::on_receive(ByteSpan bytes) {
  size_t consumed_bytes = 0;
  for (DataReply reply; *parse_message(bytes.subspan(consumed_bytes), reply);) {
    replies_[reply.header.request_id] = {reply.header, reply.runs, std::string(to_text(reply.data))};
    consumed_bytes += reply.size_bytes;
  }
  events_.notify_all();
  return consumed_bytes;
}

void RawClient::on_close(const Status& /*status*/) {
  is_closed_ = true;
  events_.notify_all();
}

}  // namespace twinblock::test
