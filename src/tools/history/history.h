// What clients sent and received, as input to the checker. Each time is on the clock of its host.
#pragma once

#include <array>
#include <cstdint>
#include <limits>
#include <string>
#include <vector>

namespace twinblock::history {

inline constexpr size_t kSectorCount = 8;
inline constexpr uint8_t kAllSectors = 0xff;
inline constexpr int64_t kNever = std::numeric_limits<int64_t>::max();

// A sector is identified by the id of the write that produced it. No two writes to a block share an id.
inline constexpr uint64_t kZeroValue = 0;
inline constexpr uint64_t kCorruptValue = std::numeric_limits<uint64_t>::max();
using BlockValue = std::array<uint64_t, kSectorCount>;

// Events of one host are on one clock.
enum class HostIndex : uint16_t {};

enum class OperationKind : uint8_t { kRead, kWrite, kDiscard, kCompareAndWrite };

enum class Outcome : uint8_t {
  kPending,  // No response was recorded, for example because the client was killed.
  kOk,
  kMiscompare,
  kFailed,  // A write with this outcome may or may not have taken effect.
  kFenced,  // The same, but it cannot take effect after its response (C4).
};

constexpr bool is_indeterminate(Outcome outcome) {
  return outcome != Outcome::kOk && outcome != Outcome::kMiscompare;
}

// The part of one request that concerns one block.
struct Operation {
  uint64_t volume_id = 0;
  uint64_t block_index = 0;
  uint64_t attachment_id = 0;
  int64_t invoke_ns = 0;
  int64_t response_ns = kNever;
  uint64_t write_id = kZeroValue;
  BlockValue value{};  // The result of a read, or the expected value of a compare-and-write.
  OperationKind kind = OperationKind::kRead;
  Outcome outcome = Outcome::kPending;
  uint8_t sector_mask = kAllSectors;
  HostIndex host{};  // Set when a file is read.
};

enum class AccessMode : uint8_t { kExclusive, kShared, kReadOnly };

// A successful attach request.
struct AttachEvent {
  uint64_t volume_id = 0;
  uint64_t attachment_id = 0;
  std::string node;
  AccessMode mode = AccessMode::kShared;
  int64_t invoke_ns = 0;
  int64_t response_ns = 0;
  HostIndex host{};
};

// A successful fence or detach request. With attachment_id 0, it applies to each attachment that `node`
// had on the volume at invoke_ns.
struct FenceEvent {
  uint64_t volume_id = 0;
  uint64_t attachment_id = 0;
  std::string node;
  int64_t invoke_ns = 0;
  int64_t response_ns = 0;
  int64_t end_ns = kNever;  // For a reservation: applies only to the writes invoked before this time.
  HostIndex host{};
};

// Every block is assumed to hold zeros before its first operation.
struct History {
  std::vector<Operation> operations;
  std::vector<AttachEvent> attaches;
  std::vector<FenceEvent> fences;
};

constexpr bool has_sector(uint8_t sector_mask, size_t sector) { return ((sector_mask >> sector) & 1U) != 0; }

std::string format_operation(const Operation& operation);

}  // namespace twinblock::history
