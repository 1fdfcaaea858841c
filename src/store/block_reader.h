// The read path: looks up the extents, waits until they are durable (T3), and verifies the data (R4).
#pragma once

#include "store/store_state.h"

namespace twinblock::store {

enum class TornBlockView : uint8_t { kTornVersion, kPreviousContent };

class BlockReader {
 public:
  explicit BlockReader(StoreState& state) : state_(state) {}

  Task<Status> read(BlockRange range, ReadMode mode, uint32_t max_data_block_count, RunBuffer& result,
                    TornBlockView view = TornBlockView::kTornVersion);
  // What the map holds for one block. Precondition: the caller holds a pin, and an operation on the block.
  Task<std::optional<MapEntry>> find_extent(const Segment& segment, uint32_t block);

 private:
  // R7: puts the highest torn version of each block in place of its previous content.
  void overlay_torn_blocks(BlockRange range, ReadMode mode, RunBuffer& result, SectorList& sectors);
  static void collect_unsettled_runs(const Segment& segment, const BlockRange& range, RunBuffer& result);
  // Continues at result.covered_block_count. Returns the leaves to load if it must be called again.
  std::vector<Leaf> collect_runs(const Segment& segment, const BlockRange& range, ReadMode mode,
                                 uint32_t max_data_block_count, RunBuffer& result, SectorList& sectors);
  // Returns the runs that it marked as damaged, as they are stored.
  std::vector<MapEntry> verify_data(const SectorList& sectors, RunBuffer& result);
  Task<> record_damage(SegmentId segment_id, MapEntry extent);

  StoreState& state_;
};

}  // namespace twinblock::store
