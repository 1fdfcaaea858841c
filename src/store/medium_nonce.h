// A number that is written through one path and read through another shows whether both lead to one medium.
#pragma once

#include "io/drive.h"

namespace twinblock {

// The index of a 4 KiB block in zone 0 that no store uses.
enum class NonceSlot : uint8_t { kTarget = 2, kFormatCommand, kTakeoverRequest = 5 };

struct LabeledNonce {
  uint64_t nonce = 0;
  std::string label;  // Printable ASCII.
};

// Precondition: the drive is formatted.
Task<Status> write_nonce(Drive& drive, NonceSlot slot, uint64_t nonce, std::string_view label = {});
// Returns 0 if the slot is unused or corrupt.
Task<Result<uint64_t>> read_nonce(Drive& drive, NonceSlot slot);
Task<Result<LabeledNonce>> read_labeled_nonce(Drive& drive, NonceSlot slot);

}  // namespace twinblock
