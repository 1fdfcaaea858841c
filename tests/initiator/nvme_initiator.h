#pragma once

#include "base/ids.h"
#include "frontend/nvme_tcp/pdu.h"
#include "initiator/initiator.h"

namespace twinblock {

struct NvmeConnectOptions {
  std::string subsystem_nqn;
  std::string host_nqn;
  uint8_t host_id = 1;  // The first byte.
  uint8_t digest_flags = 0;
  uint16_t queue_id = 0;
  uint16_t controller_id = nvme::kDynamicControllerId;
  uint32_t keep_alive_timeout_ms = 0;
  uint32_t sector_size_bytes = kSectorSize;
  bool disables_flow_control = false;
  uint32_t max_capsule_data_bytes = nvme::kMaxCapsuleDataBytes;
  uint32_t max_data_pdu_bytes = nvme::kMaxTransferBytes;
};

struct NvmeResponse {
  uint32_t status = kConnectionLost;  // Without kDoNotRetry.
  uint64_t value = 0;
};

nvme::Command make_connect_command(const NvmeConnectOptions& options);
nvme::ConnectData make_connect_data(const NvmeConnectOptions& options);
nvme::Command make_enable_command();
nvme::Command make_shutdown_command();
nvme::Command make_sector_command(nvme::Opcode opcode, uint64_t offset_bytes, size_t size_bytes,
                                  uint32_t sector_size_bytes = kSectorSize);

// The host's side of one NVMe/TCP queue.
class NvmeInitiator final : public Initiator {
 public:
  using Initiator::Initiator;

  // Initializes the connection, sends Connect and, on the admin queue, enables the controller. The value of
  // the response is the controller id.
  Task<NvmeResponse> connect_queue(NvmeConnectOptions options);
  // Fills in the command id and the data pointer.
  Task<NvmeResponse> execute_command(nvme::Command command, ByteSpan output = {}, MutableByteSpan input = {});
  Task<uint32_t> read(uint64_t offset_bytes, MutableByteSpan data) override;
  Task<uint32_t> write(uint64_t offset_bytes, ByteSpan data) override;

  // The fatal error status, if the controller has terminated the connection.
  std::optional<uint16_t> get_termination_status() const { return termination_status_; }
  void corrupt_next_data() { corrupts_next_data_ = true; }
  // For a test that sends H2CData PDUs itself.
  void ignore_transfer_requests() { ignores_transfer_requests_ = true; }
  void send_pdu(const nvme::EncodedPdu& pdu, ByteSpan data);

 private:
  size_t handle_message(ByteSpan bytes) override;
  void send_requested_data(const nvme::TransferPdu& request);

  NvmeConnectOptions options_;
  nvme::Framing framing_;
  std::optional<uint16_t> termination_status_;
  bool corrupts_next_data_ = false;
  bool ignores_transfer_requests_ = false;
};

}  // namespace twinblock
