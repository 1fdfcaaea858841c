// S2: combines what reads of one range have returned from several layers. The first entry from the top
// counts.
#pragma once

#include "protocol/block_run.h"

namespace twinblock {

// The smallest range that has all blocks of `range` without an entry in `content`. It may be empty.
BlockRange find_unwritten_range(const BlockRange& range, const RunBuffer& content);
// Takes those blocks from `lower`. Both have their data.
void overlay_layers(const BlockRange& range, RunBuffer& upper, RunBuffer lower);
// Returns the parts of `runs` that no run of `masks` covers. The runs of each list may overlap, in any order.
RunList subtract_runs(const RunList& runs, RunList masks);

}  // namespace twinblock
