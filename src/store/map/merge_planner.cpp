#include "store/map/merge_planner.h"

#include "base/simulation_hooks.h"

namespace twinblock::store {
namespace {

// The density of a segment is the number of its deferred extents for this many map pages.
constexpr size_t kPagesPerDensityUnit = 8;
// From here on, waiting would save less than the extents cost in the streams of further checkpoints.
constexpr uint8_t kMaxDensity = 16 * kPagesPerDensityUnit;
constexpr size_t kExtentsPerStep = 128;

// R8: the version list takes over the reference if an unsettled write may still be dropped.
void release_extent(StoreState& state, Segment& segment, HashedEntry extent) {
  if (!DeferredExtents::is_settled(extent)) extent.flags |= kRunUnsettled;
  extent.entry_kind = 0;
  if (!state.map.try_list_merged_version(segment, extent)) state.zones.remove_reference(extent.get_sector());
}

// Returns whether every resulting extent has data.
Task<bool> defer_frozen_extents(StoreState& state, Pacer& pacer, Segment& segment) {
  std::vector<HashedEntry> extents;
  extents.reserve(segment.deferred.get_size() + segment.frozen.extents.get_size());
  uint32_t data_block_count = 0;
  const auto add_extent = [&](const HashedEntry& extent) {
    extents.push_back(extent);
    if (!extent.has_data()) return;
    ++data_block_count;
    if (!segment.is_unsettled(extent.get_first_block()))
      extents.back().entry_kind = DeferredExtents::kSettledKind;
  };
  auto old = segment.deferred.find(0);
  auto frozen = segment.frozen.extents.find(0);
  while (old.is_valid() || frozen.is_valid()) {
    size_t count = 0;
    for (; count < kExtentsPerStep && (old.is_valid() || frozen.is_valid()); ++count) {
      if (!frozen.is_valid() || old.starts_before(frozen->get_first_block())) {
        add_extent(*old);
        old.advance();
      } else if (old.starts_before(frozen->get_end_block())) {
        release_extent(state, segment, *old);
        old.advance();
      } else {
        if (frozen->has_data()) state.zones.add_log_reference(frozen->get_sector());
        add_extent(*frozen);
        frozen.advance();
      }
    }
    co_await pacer.add_work(count * kMapEntryCost);
  }
  state.map.install_deferred_extents(
      segment, DeferredExtents(std::move(extents)),
      std::min(data_block_count, segment.deferred_block_count + segment.frozen.added_block_count));
  co_return data_block_count == segment.deferred.get_size();
}

uint8_t compute_density(const Segment& segment) {
  if (segment.leaves.empty() || segment.has_inline_leaves()) return kMaxDensity;
  return std::min<size_t>(segment.deferred.get_size() * kPagesPerDensityUnit / segment.leaves.size(),
                          kMaxDensity);
}

}  // namespace

Task<MergePlan> plan_merge(StoreState& state, Pacer& pacer, const BlockMap::Snapshot& snapshot,
                           uint64_t max_deferred_count) {
  struct Candidate {
    uint32_t index = 0;
    uint32_t extent_count = 0;
    uint32_t leaf_count = 0;
    uint8_t density = 0;
  };
  std::vector<Candidate> candidates;
  candidates.reserve(snapshot.segment_count);
  std::array<uint64_t, kMaxDensity + 1> extent_counts{};  // By density.
  for (uint32_t index = 0; index < snapshot.segment_count; ++index) {
    co_await pacer.add_work(kSegmentVisitCost);
    Segment& segment = *state.map.get_snapshot_segment(index);
    segment.advance_generation(snapshot.generation);
    if (segment.is_deleted_before(snapshot.generation)) continue;
    // Discards are merged at once, because only that frees their space.
    bool may_defer = true;
    if (!segment.frozen.extents.is_empty()) may_defer = co_await defer_frozen_extents(state, pacer, segment);
    if (segment.deferred.is_empty()) continue;
    candidates.push_back({index, static_cast<uint32_t>(segment.deferred.get_size()),
                          static_cast<uint32_t>(segment.leaves.size()),
                          may_defer ? compute_density(segment) : kMaxDensity});
    extent_counts[candidates.back().density] += segment.deferred.get_size();
  }

  // Each count becomes that of the extents which may stay deferred.
  extent_counts[kMaxDensity] = 0;
  for (uint64_t& count : extent_counts) {
    count = std::min(count, max_deferred_count);
    max_deferred_count -= count;
  }
  MergePlan plan{std::vector<bool>(snapshot.segment_count)};
  for (const auto& [index, extent_count, leaf_count, density] : candidates) {
    if (extent_count <= extent_counts[density]) {
      mark_coverage("store_extents_deferred");
      extent_counts[density] -= extent_count;
    } else {
      plan.is_selected[index] = true;
      plan.page_count += std::min(extent_count, leaf_count) + extent_count / kEntriesPerPage;
    }
    co_await pacer.add_work(kMapEntryCost / 2);
  }
  co_return plan;
}

}  // namespace twinblock::store
