#pragma once

#include "frontend/nbd/nbd_protocol.h"
#include "initiator/initiator.h"

namespace twinblock {

// The client's side of a handshake that selects `export_name` with NBD_OPT_EXPORT_NAME.
Buffer encode_nbd_handshake(std::string_view export_name);

class NbdInitiator final : public Initiator {
 public:
  using Initiator::Initiator;

  // Returns nothing if the server closes the connection.
  Task<std::optional<nbd::ExportDetails>> select_export(std::string name);
  Task<uint32_t> execute_request(nbd::Request request, ByteSpan output = {}, MutableByteSpan input = {});
  Task<uint32_t> read(uint64_t offset_bytes, MutableByteSpan data) override;
  Task<uint32_t> write(uint64_t offset_bytes, ByteSpan data) override;

 private:
  size_t handle_message(ByteSpan bytes) override;

  std::optional<nbd::ExportDetails> details_;
};

}  // namespace twinblock
