#include "client/layers/layer_overlay.h"

#include "client/mirror/replica_views.h"

namespace twinblock {
namespace {

// The result is sorted, and its runs are disjoint.
RunList join_overlapping_runs(RunList runs) {
  std::ranges::sort(runs, {}, &BlockRun::first_block);
  RunList joined;
  for (const BlockRun& run : runs) {
    if (joined.empty() || joined.back().get_end_block() < run.first_block) joined.push_back(run);
    BlockRun& last = joined.back();
    last.block_count = std::max(last.block_count, run.get_end_block() - last.first_block);
  }
  return joined;
}

}  // namespace

BlockRange find_unwritten_range(const BlockRange& range, const RunBuffer& content) {
  uint32_t first_block = range.first_block;
  uint32_t end_block = range.get_end_block();
  for (const BlockRun& run : content.runs) {
    if (run.first_block > first_block || is_unwritten(run)) break;
    first_block = std::min(run.get_end_block(), end_block);
  }
  for (size_t count = content.runs.size(); count > 0; --count) {
    const BlockRun& run = content.runs[count - 1];
    if (run.get_end_block() < end_block || is_unwritten(run)) break;
    end_block = std::clamp(run.first_block, first_block, end_block);
  }
  return {range.segment, first_block, end_block - first_block};
}

void overlay_layers(const BlockRange& range, RunBuffer& upper, RunBuffer lower) {
  const ReplicaViews views{{{ReadMode::kData, std::move(upper)}, {ReadMode::kData, std::move(lower)}}};
  upper = {.covered_block_count = range.block_count};
  for (ViewScanner scanner(views, {.all = to_mask(0) | to_mask(1)}, range); scanner.advance();) {
    const ViewScanner::State& state = scanner.get_state(is_unwritten(scanner.get_state(0).run) ? 1 : 0);
    upper.runs.push_back(state.run);
    upper.data.append(state.data);
  }
}

RunList subtract_runs(const RunList& runs, RunList masks) {
  masks = join_overlapping_runs(std::move(masks));
  RunList parts;
  for (const BlockRun& run : runs) {
    auto mask = std::ranges::upper_bound(masks, run.first_block, {}, &BlockRun::get_end_block);
    for (uint32_t block = run.first_block; block < run.get_end_block(); block = mask++->get_end_block()) {
      const uint32_t end_block =
          std::min(run.get_end_block(), mask == masks.end() ? UINT32_MAX : mask->first_block);
      if (block < end_block) {
        BlockRun& part = parts.emplace_back(run);
        part.first_block = block;
        part.block_count = end_block - block;
      }
      if (mask == masks.end()) break;
    }
  }
  return parts;
}

}  // namespace twinblock
