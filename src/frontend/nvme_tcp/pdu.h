// The framing of the NVMe/TCP transport, for both ends of a connection.
#pragma once

#include <optional>

#include "frontend/nvme_tcp/nvme_protocol.h"

namespace twinblock::nvme {

enum PduType : uint8_t {
  kInitializeRequest = 0,
  kInitializeResponse = 1,
  kHostTermination = 2,
  kControllerTermination = 3,
  kCommandCapsule = 4,
  kResponseCapsule = 5,
  kHostData = 6,
  kControllerData = 7,
  kReadyToTransfer = 9,
};

// The two digest flags have the same values in a PDU header and in InitializePdu::digest_flags.
enum PduFlag : uint8_t { kHeaderDigest = 1, kDataDigest = 2, kLastData = 4, kDataSuccess = 8 };

enum FatalStatus : uint16_t {
  kInvalidHeaderField = 1,
  kPduSequenceError = 2,
  kHeaderDigestError = 3,
  kDataOutOfRange = 4,
  kDataLimitExceeded = 5,
  kUnsupportedParameter = 6,
};

struct PduHeader {
  uint8_t type;
  uint8_t flags;
  uint8_t header_size_bytes;
  uint8_t data_offset;
  uint32_t size_bytes;
};

struct InitializePdu {
  PduHeader header;
  uint16_t format_version;
  uint8_t data_alignment;  // In dwords, minus 1.
  uint8_t digest_flags;
  uint32_t limit;  // MAXR2T in the request, MAXH2CDATA in the response.
  std::array<uint8_t, 112> reserved;
};
static_assert(sizeof(InitializePdu) == 128);

struct TerminationPdu {
  PduHeader header;
  uint16_t status;
  std::array<uint8_t, 4> information;
  std::array<uint8_t, 10> reserved;
};
static_assert(sizeof(TerminationPdu) == 24);
constexpr size_t kMaxTerminationDataBytes = 128;

struct CommandPdu {
  PduHeader header;
  Command command;
};

struct ResponsePdu {
  PduHeader header;
  Completion completion;
};

// kHostData, kControllerData and kReadyToTransfer.
struct TransferPdu {
  PduHeader header;
  uint16_t command_id;
  uint16_t transfer_tag;
  uint32_t offset_bytes;
  uint32_t size_bytes;
  uint32_t reserved;
};
static_assert(sizeof(TransferPdu) == 24);

// A transport error, which ends the connection.
struct FatalError {
  FatalStatus status;
  uint32_t information = 0;  // The offset of the offending field.
};

// What the two ends agreed on in the InitializePdu exchange.
struct Framing {
  uint8_t digest_flags = 0;
  uint32_t data_alignment_bytes = 4;
};

struct ParsedPdu {
  ByteSpan bytes;  // The whole PDU. Empty if it is incomplete or there is an error.
  ByteSpan data;
  bool is_data_intact = true;
  std::optional<FatalError> error;

  uint8_t get_type() const { return std::to_integer<uint8_t>(bytes[0]); }
};

// Checks the sizes and digests of the PDU at the start of `input`. An invalid header is reported without
// waiting for the data that it announces.
ParsedPdu parse_pdu(ByteSpan input, const Framing& framing);

// The bytes to send before and after the data of a PDU.
class EncodedPdu {
 public:
  // Fills in the sizes and digest flags of `pdu.header`.
  template <typename Pdu>
  EncodedPdu(const Pdu& pdu, ByteSpan data, const Framing& framing) {
    encode(get_object_bytes(pdu), data, framing);
  }

  ByteSpan get_prefix() const { return std::span(prefix_).first(prefix_size_bytes_); }
  ByteSpan get_suffix() const { return data_digest_ ? get_object_bytes(*data_digest_) : ByteSpan(); }

 private:
  void encode(ByteSpan header_bytes, ByteSpan data, const Framing& framing);

  std::array<std::byte, 256> prefix_;
  size_t prefix_size_bytes_ = 0;
  std::optional<uint32_t> data_digest_;
};

}  // namespace twinblock::nvme
