#include "initiator/nbd_initiator.h"

namespace twinblock {

Buffer encode_nbd_handshake(std::string_view export_name) {
  Buffer bytes(get_object_bytes(nbd::big_uint32_t(nbd::kFixedNewstyle | nbd::kNoZeroes)));
  bytes.append(get_object_bytes(
      nbd::OptionHeader{.option = nbd::kOptionExportName, .size_bytes = export_name.size()}));
  bytes.append(to_bytes(export_name));
  return bytes;
}

Task<std::optional<nbd::ExportDetails>> NbdInitiator::select_export(std::string name) {
  PendingRequest handshake(*this, {}, {});
  send_bytes(encode_nbd_handshake(name));
  if (!is_closed()) co_await handshake.completion.wait();
  co_return details_;
}

Task<uint32_t> NbdInitiator::execute_request(nbd::Request request, ByteSpan output, MutableByteSpan input) {
  PendingRequest pending(*this, output, input);
  request.cookie = pending.id;
  send_bytes(get_object_bytes(request));
  send_bytes(output);
  if (!is_closed()) co_await pending.completion.wait();
  co_return pending.status;
}

Task<uint32_t> NbdInitiator::read(uint64_t offset_bytes, MutableByteSpan data) {
  return execute_request({.command = nbd::kRead, .offset_bytes = offset_bytes, .size_bytes = data.size()}, {},
                         data);
}

Task<uint32_t> NbdInitiator::write(uint64_t offset_bytes, ByteSpan data) {
  return execute_request({.command = nbd::kWrite, .offset_bytes = offset_bytes, .size_bytes = data.size()},
                         data);
}

size_t NbdInitiator::handle_message(ByteSpan bytes) {
  if (!details_) {
    constexpr size_t kHandshakeBytes = sizeof(nbd::Greeting) + sizeof(nbd::ExportDetails);
    if (bytes.size() < kHandshakeBytes) return 0;
    details_ = load_object<nbd::ExportDetails>(bytes.subspan(sizeof(nbd::Greeting)));
    complete_request(0, nbd::kSuccess);
    return kHandshakeBytes;
  }
  if (bytes.size() < sizeof(nbd::Reply)) return 0;
  const auto reply = load_object<nbd::Reply>(bytes);
  TWINBLOCK_CHECK(reply.magic == nbd::kReplyMagic);
  const MutableByteSpan input =
      reply.error == nbd::kSuccess ? get_request(reply.cookie).input : MutableByteSpan();
  if (bytes.size() < sizeof(reply) + input.size()) return 0;
  std::ranges::copy(bytes.subspan(sizeof(reply), input.size()), input.begin());
  complete_request(reply.cookie, reply.error);
  return sizeof(reply) + input.size();
}

}  // namespace twinblock
