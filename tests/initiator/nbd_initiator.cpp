#include "initiator/nbd_initiator.h"

namespace twinblock {

Buffer encode_nbd_handshake(std::string_view export_name, nbd::Option option) {
  Buffer payload;
  if (option == nbd::kOptionGo) payload.append(get_object_bytes(nbd::big_uint32_t(export_name.size())));
  payload.append(to_bytes(export_name));
  if (option == nbd::kOptionGo) payload.append(get_object_bytes(nbd::big_uint16_t(0)));
  Buffer bytes(get_object_bytes(nbd::big_uint32_t(nbd::kFixedNewstyle | nbd::kNoZeroes)));
  bytes.append(get_object_bytes(nbd::OptionHeader{.option = option, .size_bytes = payload.size()}));
  bytes.append(payload);
  return bytes;
}

Task<std::optional<nbd::ExportDetails>> NbdInitiator::select_export(std::string name, nbd::Option option) {
  PendingRequest handshake(*this, {}, {});
  option_ = option;
  send_bytes(encode_nbd_handshake(name, option));
  if (!is_closed()) co_await handshake.completion.wait();
  co_return phase_ == Phase::kTransmission ? std::optional(details_) : std::nullopt;
}

Task<uint32_t> NbdInitiator::execute_request(nbd::Request request, ByteSpan output, MutableByteSpan input) {
  PendingRequest pending(*this, output, input);
  request.cookie = pending.tag;
  send_bytes(get_object_bytes(request));
  send_bytes(output);
  if (pending.observer) {
    pending.observer->on_command_sent(pending.tag);
    pending.observer->on_data_sent();
  }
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

size_t NbdInitiator::handle_handshake_message(ByteSpan bytes) {
  if (phase_ == Phase::kGreeting) {
    if (bytes.size() < sizeof(nbd::Greeting)) return 0;
    phase_ = Phase::kNegotiation;
    return sizeof(nbd::Greeting);
  }
  if (option_ == nbd::kOptionGo) return handle_option_reply(bytes);
  if (bytes.size() < sizeof(details_)) return 0;
  details_ = load_object<nbd::ExportDetails>(bytes);
  phase_ = Phase::kTransmission;
  complete_request(0, nbd::kSuccess);
  return sizeof(details_);
}

size_t NbdInitiator::handle_option_reply(ByteSpan bytes) {
  if (bytes.size() < sizeof(nbd::OptionReplyHeader)) return 0;
  const auto header = load_object<nbd::OptionReplyHeader>(bytes);
  const ByteSpan payload = bytes.subspan(sizeof(header));
  if (payload.size() < header.size_bytes) return 0;
  if (header.type != nbd::kReplyInfo) {
    if (header.type == nbd::kReplyAck) phase_ = Phase::kTransmission;
    complete_request(0, nbd::kSuccess);
  } else if (load_object<nbd::big_uint16_t>(payload) == nbd::kInfoExport) {
    details_ = load_object<nbd::ExportInfo>(payload).details;
  }
  return sizeof(header) + header.size_bytes;
}

size_t NbdInitiator::handle_message(ByteSpan bytes) {
  if (phase_ != Phase::kTransmission) return handle_handshake_message(bytes);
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
