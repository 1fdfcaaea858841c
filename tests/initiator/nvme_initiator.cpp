#include "initiator/nvme_initiator.h"

#include "base/ids.h"

namespace twinblock {

nvme::Command make_connect_command(const NvmeConnectOptions& options) {
  const uint32_t attributes = options.disables_flow_control ? nvme::kConnectDisableFlowControl : 0;
  return {.opcode = nvme::kFabrics,
          .namespace_id = nvme::kConnect,
          .dword10 = uint32_t{options.queue_id} << 16,
          .dword11 = (nvme::kMaxQueueEntryCount - 1) | attributes,
          .dword12 = options.keep_alive_timeout_ms};
}

nvme::ConnectData make_connect_data(const NvmeConnectOptions& options) {
  nvme::ConnectData data{.host_id = {std::byte{options.host_id}}, .controller_id = options.controller_id};
  options.subsystem_nqn.copy(data.subsystem_nqn.data(), data.subsystem_nqn.size());
  options.host_nqn.copy(data.host_nqn.data(), data.host_nqn.size());
  return data;
}

nvme::Command make_enable_command() {
  return {.opcode = nvme::kFabrics,
          .namespace_id = nvme::kPropertySet,
          .dword11 = nvme::kPropertyConfiguration,
          .dword12 = 1};
}

nvme::Command make_shutdown_command() {
  nvme::Command command = make_enable_command();
  command.dword12 |= 1U << 14;
  return command;
}

nvme::Command make_sector_command(nvme::Opcode opcode, uint64_t offset_bytes, size_t size_bytes,
                                  uint32_t sector_size_bytes) {
  const uint64_t sector = offset_bytes / sector_size_bytes;
  return {.opcode = opcode,
          .namespace_id = nvme::kNamespaceId,
          .dword10 = static_cast<uint32_t>(sector),
          .dword11 = static_cast<uint32_t>(sector >> 32),
          .dword12 = static_cast<uint32_t>(size_bytes / sector_size_bytes - 1)};
}

Task<NvmeResponse> NvmeInitiator::connect_queue(NvmeConnectOptions options) {
  options_ = std::move(options);
  if (PendingRequest initialization(*this, {}, {}); !is_closed()) {
    const nvme::InitializePdu request{.header = {.type = nvme::kInitializeRequest},
                                      .digest_flags = options_.digest_flags};
    send_pdu({request, {}, framing_}, {});
    co_await initialization.completion.wait();
  }
  const nvme::ConnectData data = make_connect_data(options_);
  NvmeResponse response = co_await execute_command(make_connect_command(options_), get_object_bytes(data));
  if (response.status == nvme::kSuccess && options_.queue_id == 0) {
    response.status = (co_await execute_command(make_enable_command())).status;
  }
  co_return response;
}

Task<NvmeResponse> NvmeInitiator::execute_command(nvme::Command command, ByteSpan output,
                                                  MutableByteSpan input) {
  PendingRequest pending(*this, output, input);
  const ByteSpan capsule_data = output.size() <= options_.max_capsule_data_bytes ? output : ByteSpan();
  command.command_id = pending.tag;
  command.sgl_type = capsule_data.empty() ? nvme::kSglTransport : nvme::kSglInCapsule;
  command.sgl_size_bytes = output.size() + input.size();
  send_pdu({nvme::CommandPdu{{.type = nvme::kCommandCapsule}, command}, capsule_data, framing_},
           capsule_data);
  if (pending.observer) {
    pending.observer->on_command_sent(pending.tag);
    if (capsule_data.size() == output.size()) pending.observer->on_data_sent();
  }
  if (!is_closed()) co_await pending.completion.wait();
  co_return {pending.status, pending.value};
}

Task<uint32_t> NvmeInitiator::read(uint64_t offset_bytes, MutableByteSpan data) {
  co_return (
      co_await execute_command(
          make_sector_command(nvme::kRead, offset_bytes, data.size(), options_.sector_size_bytes), {}, data))
      .status;
}

Task<uint32_t> NvmeInitiator::write(uint64_t offset_bytes, ByteSpan data) {
  co_return (
      co_await execute_command(
          make_sector_command(nvme::kWrite, offset_bytes, data.size(), options_.sector_size_bytes), data))
      .status;
}

void NvmeInitiator::send_pdu(const nvme::EncodedPdu& pdu, ByteSpan data) {
  send_bytes(pdu.get_prefix());
  if (data.empty()) return;
  if (std::exchange(corrupts_next_data_, false)) {
    send_bytes(get_object_bytes(~data[0]));
    data = data.subspan(1);
  }
  send_bytes(data);
  send_bytes(pdu.get_suffix());
}

void NvmeInitiator::send_requested_data(const nvme::TransferPdu& request) {
  const PendingRequest& pending = get_request(request.command_id);
  const uint32_t end_offset = request.offset_bytes + request.size_bytes;
  for (nvme::TransferPdu pdu = request; pdu.offset_bytes < end_offset; pdu.offset_bytes += pdu.size_bytes) {
    pdu.size_bytes = std::min(options_.max_data_pdu_bytes, end_offset - pdu.offset_bytes);
    pdu.header = {.type = nvme::kHostData};
    if (pdu.offset_bytes + pdu.size_bytes == end_offset) pdu.header.flags = nvme::kLastData;
    const ByteSpan data = pending.output.subspan(pdu.offset_bytes, pdu.size_bytes);
    send_pdu({pdu, data, framing_}, data);
  }
  if (pending.observer && end_offset == pending.output.size()) pending.observer->on_data_sent();
}

size_t NvmeInitiator::handle_message(ByteSpan bytes) {
  const nvme::ParsedPdu pdu = nvme::parse_pdu(bytes, framing_);
  TWINBLOCK_CHECK(!pdu.error && pdu.is_data_intact);
  if (pdu.bytes.empty()) return 0;
  switch (pdu.get_type()) {
    case nvme::kInitializeResponse:
      framing_.digest_flags = load_object<nvme::InitializePdu>(pdu.bytes).digest_flags;
      complete_request(0, nvme::kSuccess);
      break;
    case nvme::kResponseCapsule: {
      const nvme::Completion completion = load_object<nvme::ResponsePdu>(pdu.bytes).completion;
      complete_request(completion.command_id, completion.status >> 1 & ~nvme::kDoNotRetry, completion.value);
      break;
    }
    case nvme::kControllerData: {
      const auto header = load_object<nvme::TransferPdu>(pdu.bytes);
      const MutableByteSpan input = get_request(header.command_id).input;
      TWINBLOCK_CHECK(header.offset_bytes + pdu.data.size() <= input.size());
      std::ranges::copy(pdu.data, input.begin() + header.offset_bytes);
      if ((header.header.flags & nvme::kDataSuccess) != 0)
        complete_request(header.command_id, nvme::kSuccess);
      break;
    }
    case nvme::kReadyToTransfer:
      if (!ignores_transfer_requests_) send_requested_data(load_object<nvme::TransferPdu>(pdu.bytes));
      break;
    default:
      TWINBLOCK_CHECK(pdu.get_type() == nvme::kControllerTermination);
      termination_status_ = load_object<nvme::TerminationPdu>(pdu.bytes).status;
  }
  return pdu.bytes.size();
}

}  // namespace twinblock
