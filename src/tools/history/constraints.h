// Translates the operations on one block into the ordering constraints that the search must satisfy.
//
// Write ids are unique, so a sector that is not zero names its writer. Two observations are ambiguous: a
// zero sector can come from any discard, and a miscompare from any write.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "tools/history/history.h"

namespace twinblock::history {

// An index into BlockConstraints::steps, or one of the two constants.
using StepIndex = uint32_t;
inline constexpr StepIndex kZeroSource = 0xffffffff;
inline constexpr StepIndex kUnknownSource = 0xfffffffe;

// An operation with the interval in which it can take effect.
struct TimedOperation {
  const Operation* operation = nullptr;
  int64_t invoke_ns = 0;
  int64_t deadline_ns = kNever;  // The successful response or the report of the fence, whichever is first.
  int64_t failure_ns = kNever;   // When a failed write was reported. It precedes all writes invoked later.
};

struct Step : TimedOperation {
  uint8_t read_mask = 0;
  uint8_t write_mask = 0;
  uint8_t required_zero_mask = 0;  // Sectors that must be zero when this write takes effect.
  bool is_discard = false;
  bool is_miscompare = false;  // Requires the block to differ from `sources` on read_mask.
  bool is_optional = false;    // A failed write that no operation has observed.
  bool has_readers = false;
  bool is_ambiguous_source = false;  // A zero sector or a miscompare may depend on this write.
  bool is_expected_value = false;    // A miscompare or an optional compare-and-write names this write.
  std::array<StepIndex, kSectorCount> sources{};
  std::array<uint32_t, kSectorCount> reader_counts{};
  std::array<int64_t, kSectorCount> last_reader_invoke_ns{};
  std::vector<StepIndex> predecessors;  // Writes that some read shows to be partly overwritten by this one.
};

struct Anomaly {
  std::string reason;
  const Operation* operation = nullptr;
};

struct BlockConstraints {
  std::vector<Step> steps;         // In order of invoke_ns.
  std::optional<Anomaly> anomaly;  // Set if the history is invalid in any order.
  bool has_ambiguous_observations = false;
};

// kIgnore yields weaker constraints, for which the search is fast to prove that no order exists.
enum class AmbiguousObservations : uint8_t { kInclude, kIgnore };

// Precondition: `operations` is sorted by invoke_ns.
BlockConstraints build_constraints(std::span<const TimedOperation> operations, AmbiguousObservations mode);

}  // namespace twinblock::history
