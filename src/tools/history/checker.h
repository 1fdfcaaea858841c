// Checks a history against G2, G3 and the rule for failed writes (docs/internals/protocol.md):
//
// - Each block is linearizable.
// - No write of an attachment takes effect after its fence or detach, or a conflicting attach, has returned.
// - A failed write may take effect, but not over a write that was invoked after the failure was reported.
#pragma once

#include "tools/history/history.h"
#include "tools/history/order_search.h"

namespace twinblock::history {

struct CheckOptions {
  // The largest offset between the clocks of any two hosts. It never applies within a host.
  int64_t clock_tolerance_ns = 0;
  uint64_t backtrack_limit = 2'000'000;
  size_t max_finding_count = 10;  // Further blocks are only counted.
};

struct Finding {
  Verdict verdict = Verdict::kViolation;
  uint64_t volume_id = 0;
  uint64_t block_index = 0;
  std::string description;  // The reason, then the related operations, one per line.
};

struct CheckReport {
  Verdict verdict = Verdict::kOk;
  size_t operation_count = 0;
  size_t block_count = 0;
  size_t fenced_attachment_count = 0;
  size_t violating_block_count = 0;
  size_t undecided_block_count = 0;
  std::vector<Finding> findings;
};

[[nodiscard]] CheckReport check_history(const History& history, const CheckOptions& options = {});

const char* get_verdict_name(Verdict verdict);
std::string format_finding(const Finding& finding);

}  // namespace twinblock::history
