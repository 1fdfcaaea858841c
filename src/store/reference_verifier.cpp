#include "store/reference_verifier.h"

#include <spdlog/spdlog.h>

#include "store/block_hashes.h"

namespace twinblock::store {
namespace {

constexpr size_t kReadBatchSize = 128;
// The CRC32C of every block that ends with its own CRC32C.
constexpr uint32_t kSelfChecksum = 0x48674BC7;

}  // namespace

Task<bool> ReferenceVerifier::visit_map_pages(Segment& segment, const Visitor& visit) {
  bool is_complete = true;
  for (std::span<const Leaf> remaining = segment.leaves; !remaining.empty();) {
    const std::span leaves = remaining.first(std::min(kReadBatchSize, remaining.size()));
    remaining = remaining.subspan(leaves.size());
    SectorList sectors;
    for (const Leaf& leaf : leaves) sectors.push_back(leaf.get_sector());
    // Not through the cache, which would record a transient fault as damage before the target can learn of
    // it.
    const Buffer bytes = co_await state_.drive.read_blocks(std::move(sectors));
    for (size_t index = 0; index < leaves.size(); ++index) {
      visit({leaves[index].get_sector()});
      MapPage page = decode_map_page(state_.geometry, leaves[index],
                                     ByteSpan(bytes).subspan(index * kBlockSize, kBlockSize));
      if (!page.is_intact) page = co_await state_.pages.reread_page(leaves[index]);
      is_complete &= !page.extents.empty();
      for (const HashedEntry& extent : page.extents) {
        if (extent.has_data()) visit({extent.get_sector(), false, &segment, extent});
      }
    }
  }
  co_return is_complete;
}

Task<bool> ReferenceVerifier::visit_references(Visitor visit) {
  for (const Sector sector : state_.checkpoint_sectors) visit({sector});
  const std::vector<LostLeaf>& lost_leaves = state_.map.get_lost_pages().leaves;
  for (const LostLeaf& lost : lost_leaves) visit({lost.leaf.get_sector()});
  bool is_complete = lost_leaves.empty();
  for (size_t index = 0; index < state_.map.get_segment_count_bound(); ++index) {
    Segment& segment = *state_.map.get_snapshot_segment(index);
    if (!segment.has_inline_leaves()) is_complete &= co_await visit_map_pages(segment, visit);
    for (const HashedEntry& extent : segment.deferred.get_extents())
      visit({extent.get_sector(), false, &segment, extent});
    for (auto cursor = segment.active.extents.find(0); cursor.is_valid(); cursor.advance()) {
      if (cursor->has_data()) visit({cursor->get_sector(), true, &segment, *cursor});
    }
    for (const ReplacedVersion& version : segment.versions.get_versions()) {
      if (version.state != VersionState::kReserved && version.extent.has_data())
        visit({version.extent.get_sector(), !version.is_saved(), &segment, version.extent, true});
    }
  }
  co_return is_complete;
}

Task<> ReferenceVerifier::restore_references() {
  ZoneAllocator& zones = state_.zones;
  state_.has_verified_references = co_await visit_references([&](const Reference& reference) {
    references_.add_reference(reference.sector);
    if (!reference.is_in_tail && zones.restore_missing_reference(reference.sector))
      invalid_slots_.insert(get_slot_start(reference.sector));
  });
  for (const Sector sector : references_.get_shared_slots()) zones.add_shared_slot(sector);
  if (state_.has_verified_references) zones.request_sweep_if_leaked(references_);
  invalid_slots_.insert(references_.get_shared_slots().begin(), references_.get_shared_slots().end());
  state_.counters.invalid_slot_count = invalid_slots_.size();
  if (invalid_slots_.empty()) co_return;

  std::vector<Reference> blocks;
  co_await visit_references([&](const Reference& reference) {
    if (reference.segment != nullptr && invalid_slots_.contains(get_slot_start(reference.sector)))
      blocks.push_back(reference);
  });
  co_await mark_destroyed_blocks(std::move(blocks));
  state_.needs_checkpoint = true;
  spdlog::warn(
      "drive {}: {} slots were shared, or free although in use, and {} blocks in them are damaged; run "
      "`twinblock volume verify` for its volumes",
      state_.drive.get_path(), invalid_slots_.size(), state_.counters.damaged_block_count);
}

Task<> ReferenceVerifier::mark_destroyed_blocks(std::vector<Reference> blocks) {
  std::map<std::pair<Sector, uint32_t>, uint32_t> counts_by_checksum;
  for (const Reference& block : blocks) ++counts_by_checksum[{block.sector, block.extent.checksum}];
  for (std::span<const Reference> remaining = blocks; !remaining.empty();) {
    const std::span batch = remaining.first(std::min(kReadBatchSize, remaining.size()));
    remaining = remaining.subspan(batch.size());
    SectorList sectors;
    for (const Reference& block : batch) sectors.push_back(block.sector);
    const Buffer bytes = co_await state_.drive.read_blocks(std::move(sectors));
    for (size_t index = 0; index < batch.size(); ++index) {
      const Reference& block = batch[index];
      const ByteSpan data = ByteSpan(bytes).subspan(index * kBlockSize, kBlockSize);
      const uint32_t checksum = block.extent.checksum;
      if (!is_newest_version(block)) continue;
      if (!is_block_intact(data, block.extent)) {
        mark_block(block, false);
      } else if (block.extent.hash == 0 &&
                 (checksum == kSelfChecksum || counts_by_checksum[{block.sector, checksum}] > 1)) {
        // Its checksum alone cannot tell it from another block that has had the slot.
        mark_block(block, true);
      } else if (state_.zones.get_zone(state_.geometry.get_zone(block.sector)).state == ZoneState::kLogTail) {
        mark_block(block, false);
        EndangeredBlock& copy = endangered_blocks_.emplace_back(block.segment->id, block.extent.to_run());
        if (block.segment->is_unsettled(copy.run.first_block)) copy.run.flags |= kRunUnsettled;
        copy.data.append(data);
      }
    }
  }
}

bool ReferenceVerifier::is_newest_version(const Reference& block) {
  const HashedEntry* newest = block.segment->find_unmerged_extent(block.extent.get_first_block());
  return !block.is_in_version_list && !block.segment->deletion_generation &&
         (newest == nullptr ||
          (newest->payload == block.extent.payload && newest->version == block.extent.version));
}

void ReferenceVerifier::mark_block(Reference block, bool should_invalidate_hash) {
  Segment& segment = *block.segment;
  HashedEntry& extent = block.extent;
  const uint32_t block_index = extent.get_first_block();
  const TimePoint now = state_.environment.get_time();
  if (should_invalidate_hash) {
    // A read that passes would erase the mark. This needs no log entry, because a restart repeats the scan.
    extent.hash = 1;
    if (segment.is_unsettled(block_index)) extent.flags |= kRunUnsettled;
    state_.map.apply_write(segment, extent, now, true);
    state_.zones.add_shared_slot(block.sector);
  }
  ++state_.counters.damaged_block_count;
  state_.map.get_damage_marks().set_mark(segment.id, block_index, extent.version, now);
}

Task<> ReferenceVerifier::finish_restore() {
  for (uint32_t zone = 1; zone < references_.get_zone_limit(); ++zone)
    TWINBLOCK_CHECK(!state_.zones.has_allocatable_slot(zone, references_.get_slots(zone)));
  // A zone that counted as free may have given up its file system space.
  std::set<uint32_t> zones;
  for (const Sector sector : invalid_slots_) zones.insert(state_.geometry.get_zone(sector));
  for (const uint32_t zone : zones) co_await state_.zones.allocate_used_zone(zone);
}

}  // namespace twinblock::store
