// The data that the benchmark writes, and the check of what it reads.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <optional>

#include "base/bytes.h"
#include "base/ids.h"

namespace twinblock::bench {

// Groups the writes of one block into periods: a period ends when no write is in flight. A read must return a
// write of the last acknowledged period or a later one. Period 0 is the content before the run.
// Lock-free, and valid when zeroed, so processes can share it.
class BlockHistory {
 public:
  static constexpr int kPeriodBits = 22;

  // Returns the period of the write.
  uint32_t start_write();
  void finish_write(bool is_acknowledged);
  uint32_t get_acknowledged_period() const { return state_.load().acknowledged_period; }
  bool was_written() const { return state_.load().was_written; }
  // `oldest_period` is get_acknowledged_period() from before the read.
  bool is_period_allowed(uint32_t period, uint32_t oldest_period) const;

 private:
  struct State {
    uint64_t current_period : kPeriodBits;
    uint64_t acknowledged_period : kPeriodBits;
    uint64_t was_written : 1;
    uint64_t in_flight_count : 63 - 2 * kPeriodBits;
  };

  template <typename Function>
  State update_state(Function change);

  std::atomic<State> state_{};
};

// Each sector has its stamp in the first word. The other words are a random table XORed with a hash of the
// stamp and the position, so no two sectors share a word, and generating a block costs about as much as a
// copy.
class DataPattern {
 public:
  explicit DataPattern(uint64_t seed);

  // `position_bytes` is unique over all volumes. `sequence` tells apart the writes of one period.
  void fill(MutableByteSpan data, uint64_t position_bytes, uint32_t period, uint64_t sequence) const;
  // Returns the period of the write that produced `sector` at this position, if any did.
  std::optional<uint32_t> decode_period(ByteSpan sector, uint64_t position_bytes) const;

 private:
  using Sector = std::array<uint64_t, kSectorSize / sizeof(uint64_t)>;

  alignas(64) std::array<Sector, kBlockSize / kSectorSize> table_{};
};

}  // namespace twinblock::bench
