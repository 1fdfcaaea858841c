#pragma once

#include "frontend/nbd/nbd_protocol.h"
#include "initiator/initiator.h"

namespace twinblock {

// The client's side of a handshake that selects `export_name` with kOptionExportName or kOptionGo.
Buffer encode_nbd_handshake(std::string_view export_name, nbd::Option option = nbd::kOptionExportName);

class NbdInitiator final : public Initiator {
 public:
  using Initiator::Initiator;

  // Returns nothing if the server refuses, or closes the connection.
  Task<std::optional<nbd::ExportDetails>> select_export(std::string name,
                                                        nbd::Option option = nbd::kOptionExportName);
  void skip_handshake() { phase_ = Phase::kTransmission; }
  Task<uint32_t> execute_request(nbd::Request request, ByteSpan output = {}, MutableByteSpan input = {});
  Task<uint32_t> read(uint64_t offset_bytes, MutableByteSpan data) override;
  Task<uint32_t> write(uint64_t offset_bytes, ByteSpan data) override;

 private:
  size_t handle_message(ByteSpan bytes) override;
  size_t handle_handshake_message(ByteSpan bytes);
  size_t handle_option_reply(ByteSpan bytes);

  enum class Phase : uint8_t { kGreeting, kNegotiation, kTransmission };
  Phase phase_ = Phase::kGreeting;
  nbd::Option option_ = nbd::kOptionExportName;
  nbd::ExportDetails details_{};
};

}  // namespace twinblock
