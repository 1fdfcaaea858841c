#include "frontend/nvme_tcp/pdu.h"

#include "base/checksum.h"

namespace twinblock::nvme {
namespace {

constexpr size_t kDigestSizeBytes = sizeof(uint32_t);

struct PduLimits {
  size_t header_size_bytes;
  size_t max_data_bytes;
};

std::optional<PduLimits> find_limits(uint8_t type) {
  switch (type) {
    case kInitializeRequest:
    case kInitializeResponse:
      return PduLimits{sizeof(InitializePdu), 0};
    case kHostTermination:
    case kControllerTermination:
      return PduLimits{sizeof(TerminationPdu), kMaxTerminationDataBytes};
    case kCommandCapsule:
      return PduLimits{sizeof(CommandPdu), kMaxCapsuleDataBytes};
    case kResponseCapsule:
      return PduLimits{sizeof(ResponsePdu), 0};
    case kHostData:
    case kControllerData:
      return PduLimits{sizeof(TransferPdu), kMaxTransferBytes};
    case kReadyToTransfer:
      return PduLimits{sizeof(TransferPdu), 0};
    default:
      return std::nullopt;
  }
}

// Initialization and termination PDUs have no digests, no padding and no data offset.
bool uses_framing(uint8_t type) { return type >= kCommandCapsule; }

ParsedPdu make_field_error(size_t field_offset) {
  return {.error = FatalError{kInvalidHeaderField, static_cast<uint32_t>(field_offset)}};
}

}  // namespace

ParsedPdu parse_pdu(ByteSpan input, const Framing& framing) {
  if (input.size() < sizeof(PduHeader)) return {};
  const auto header = load_object<PduHeader>(input);
  const std::optional<PduLimits> limits = find_limits(header.type);
  if (!limits) return make_field_error(offsetof(PduHeader, type));
  if (header.header_size_bytes != limits->header_size_bytes) {
    return make_field_error(offsetof(PduHeader, header_size_bytes));
  }
  const uint8_t digest_flags = uses_framing(header.type) ? framing.digest_flags : 0;
  if (((header.flags ^ digest_flags) & kHeaderDigest) != 0)
    return make_field_error(offsetof(PduHeader, flags));
  const bool has_header_digest = (digest_flags & kHeaderDigest) != 0;
  const size_t header_end = header.header_size_bytes + (has_header_digest ? kDigestSizeBytes : 0);
  if (header.size_bytes < header_end) return make_field_error(offsetof(PduHeader, size_bytes));
  if (input.size() < header_end) return {};
  if (has_header_digest) {
    const auto digest = load_object<uint32_t>(input.subspan(header.header_size_bytes));
    if (digest != compute_crc32c(input.first(header.header_size_bytes))) {
      return {.error = FatalError{kHeaderDigestError, digest}};
    }
  }
  if (header.size_bytes == header_end) return {.bytes = input.first(header_end)};

  if (((header.flags ^ digest_flags) & kDataDigest) != 0) return make_field_error(offsetof(PduHeader, flags));
  const size_t suffix_bytes = (digest_flags & kDataDigest) != 0 ? kDigestSizeBytes : 0;
  const size_t data_offset = uses_framing(header.type) ? header.data_offset : header_end;
  if (data_offset < header_end || data_offset + suffix_bytes >= header.size_bytes) {
    return make_field_error(offsetof(PduHeader, data_offset));
  }
  const size_t data_size_bytes = header.size_bytes - data_offset - suffix_bytes;
  if (data_size_bytes > limits->max_data_bytes) return {.error = FatalError{kDataLimitExceeded}};
  if (input.size() < header.size_bytes) return {};
  ParsedPdu pdu{.bytes = input.first(header.size_bytes), .data = input.subspan(data_offset, data_size_bytes)};
  if (suffix_bytes > 0) {
    pdu.is_data_intact = load_object<uint32_t>(pdu.bytes.last(suffix_bytes)) == compute_crc32c(pdu.data);
  }
  return pdu;
}

void EncodedPdu::encode(ByteSpan header_bytes, ByteSpan data, const Framing& framing) {
  auto header = load_object<PduHeader>(header_bytes);
  header.header_size_bytes = header_bytes.size();
  prefix_size_bytes_ = header_bytes.size();
  if (uses_framing(header.type)) {
    header.flags |= framing.digest_flags & (data.empty() ? kHeaderDigest : kHeaderDigest | kDataDigest);
    if ((header.flags & kHeaderDigest) != 0) prefix_size_bytes_ += kDigestSizeBytes;
    if ((header.flags & kDataDigest) != 0) data_digest_ = compute_crc32c(data);
    if (!data.empty()) {
      const size_t alignment = framing.data_alignment_bytes;
      prefix_size_bytes_ = (prefix_size_bytes_ + alignment - 1) / alignment * alignment;
      header.data_offset = prefix_size_bytes_;
    }
  }
  header.size_bytes = prefix_size_bytes_ + data.size() + get_suffix().size();

  const auto header_end = std::ranges::copy(header_bytes, prefix_.begin()).out;
  std::fill(header_end, prefix_.begin() + prefix_size_bytes_, std::byte{0});
  std::ranges::copy(get_object_bytes(header), prefix_.begin());
  if ((header.flags & kHeaderDigest) != 0) {
    const uint32_t digest = compute_crc32c(std::span(prefix_).first(header_bytes.size()));
    std::ranges::copy(get_object_bytes(digest), header_end);
  }
}

}  // namespace twinblock::nvme
