#pragma once

#include <compare>
#include <cstdint>
#include <optional>

#include "base/ids.h"
#include "protocol/data_message.h"
#include "protocol/topology.pb.h"

namespace twinblock {

// F7: what reservations permit one attachment, as in pb::AttachmentRecord. Every restriction raises the
// generation, so each change gives a higher value.
struct WriteAccess {
  uint32_t generation = 0;
  bool can_write = false;
  bool can_export_write = true;  // False while the attachment is preempted.

  auto operator<=>(const WriteAccess&) const = default;
};

inline WriteAccess get_write_access(const pb::AttachmentRecord& record) {
  return {record.access_generation(), record.can_write(), !record.is_preempted()};
}

// Whether ReplyHeader::token has the access of the request's attachment, for a node that reaches no manager.
inline bool reports_write_access(Opcode opcode, ErrorCode code) {
  return code == ErrorCode::kReservationConflict || (opcode == Opcode::kProbe && code == ErrorCode::kOk);
}

// Bit 0 tells the value from the 0 that earlier releases send.
inline Token encode_write_access(const WriteAccess& access) {
  return Token{uint64_t{access.generation} << 32 | (access.can_export_write ? 4U : 0U) |
               (access.can_write ? 2U : 0U) | 1U};
}

inline std::optional<WriteAccess> decode_write_access(Token token) {
  const uint64_t bits = to_integer(token);
  if ((bits & 1) == 0) return std::nullopt;
  return WriteAccess{static_cast<uint32_t>(bits >> 32), (bits & 2) != 0, (bits & 4) != 0};
}

}  // namespace twinblock
