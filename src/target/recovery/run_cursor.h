#pragma once

#include <algorithm>

#include "protocol/block_run.h"

namespace twinblock {

// Walks a list of runs in block order, and presents its gaps as "never written" runs.
class RunCursor {
 public:
  explicit RunCursor(RunSpan runs) : runs_(runs) {}

  // Returns the run that starts at `block` and ends at or before `end_block`. `block` must not decrease.
  BlockRun get_run(uint32_t block, uint32_t end_block) {
    while (!runs_.empty() && runs_.front().get_end_block() <= block) runs_ = runs_.subspan(1);
    BlockRun run{.flags = kRunZero};
    if (!runs_.empty()) {
      const bool is_gap = runs_.front().first_block > block;
      end_block = std::min(end_block, is_gap ? runs_.front().first_block : runs_.front().get_end_block());
      if (!is_gap) run = runs_.front();
    }
    run.first_block = block;
    run.block_count = end_block - block;
    return run;
  }

 private:
  RunSpan runs_;
};

inline BlockRun get_block_state(const RunBuffer& content, uint32_t block) {
  return RunCursor(to_span(content.runs)).get_run(block, block + 1);
}

}  // namespace twinblock
