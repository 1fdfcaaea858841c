#include "store/metadata_verifier.h"

#include <spdlog/spdlog.h>

#include "store/log_reader.h"

namespace twinblock::store {

Task<> MetadataVerifier::verify_map_pages(BlockRange range) {
  for (uint32_t block = range.first_block; state_.drive.get_failure().is_ok();) {
    const AddressPins::Pin pin(state_.pins);
    const Segment* segment = state_.map.find_segment(range.segment);
    if (segment == nullptr) co_return;
    const auto leaf = std::ranges::partition_point(
        segment->leaves, [&](const Leaf& candidate) { return candidate.first_block < block; });
    if (leaf == segment->leaves.end() || leaf->first_block >= range.get_end_block()) co_return;
    block = leaf->end_block;
    if (co_await state_.pages.verify_cached_page(*leaf)) continue;
    ++state_.counters.damaged_page_count;
    state_.has_unreplaced_damaged_page = true;
    space_.request_deferred_checkpoint();
  }
}

Task<Status> MetadataVerifier::restore_lost_pages(GroupId group_id) {
  // Bounds the memory of the pages, and the search for them in a merge.
  constexpr size_t kPagesPerCheckpoint = 256;
  bool has_readable_page = false;
  for (const LostLeaf& lost : state_.list_lost_leaves(group_id)) {
    if (state_.map.get_lost_pages().readable_pages.size() >= kPagesPerCheckpoint)
      TWINBLOCK_CO_RETURN_IF_ERROR(co_await space_.wait_for_checkpoint());
    MapPage page = co_await state_.pages.reread_page(lost.leaf);
    if (page.extents.empty()) continue;
    spdlog::warn("drive {}: the map page at offset {} is intact again", drive_.get_path(),
                 get_offset_bytes(lost.leaf.get_sector()));
    state_.map.get_lost_pages().readable_pages.push_back({lost, std::move(page.extents)});
    has_readable_page = true;
  }
  if (!has_readable_page) co_return Status();
  co_return co_await space_.wait_for_checkpoint();
}

Task<bool> MetadataVerifier::are_superblocks_intact(uint64_t generation) {
  Buffer bytes(kBlockSize);
  for (size_t copy = 0; copy < Superblock::kCopyCount; ++copy) {
    if (!(co_await state_.drive.read_uncached(copy * kBlockSize, bytes)).is_ok()) co_return false;
    const Result<Superblock> superblock = decode_superblock(bytes);
    if (!superblock.is_ok() || superblock->generation != generation) co_return false;
  }
  co_return true;
}

Task<bool> MetadataVerifier::is_checkpoint_intact(const Superblock& superblock, const ReadPacer& pace_read) {
  const std::vector<Sector> sectors = state_.checkpoint_sectors;
  uint32_t checksum = get_initial_checkpoint_checksum(superblock.salt, superblock.generation);
  Buffer page(kBlockSize);
  for (size_t index = 0; index < sectors.size(); ++index) {
    co_await pace_read(kBlockSize);
    if (!(co_await state_.drive.read_uncached(get_offset_bytes(sectors[index]), page)).is_ok())
      co_return false;
    const uint32_t page_checksum = compute_checkpoint_checksum(page, checksum);
    if (load_object<CheckpointPageHeader>(page).checksum != page_checksum) co_return false;
    if ((index + 1) % superblock.get_checkpoint_copy_count() == 0) checksum = page_checksum;
  }
  co_return true;
}

Task<> MetadataVerifier::verify_recovery_metadata(ReadPacer pace_read) {
  // A checkpoint replaces all of it, and may reuse its space during the scan.
  const std::optional<uint64_t> checkpoint_count = space_.get_idle_checkpoint_count();
  if (!checkpoint_count) co_return;
  const Superblock superblock = state_.superblock;
  const uint64_t last_sequence = state_.log.get_durable_sequence();
  std::string_view damaged_part;
  if (!co_await are_superblocks_intact(superblock.generation)) {
    damaged_part = "a superblock";
  } else if (!co_await is_checkpoint_intact(superblock, pace_read)) {
    damaged_part = "the checkpoint";
  } else if (!co_await is_log_intact(drive_, superblock, last_sequence, pace_read)) {
    damaged_part = "the log";
  }
  if (damaged_part.empty() || checkpoint_count != space_.get_idle_checkpoint_count()) co_return;
  spdlog::warn("drive {}: {} is damaged, and is rewritten from memory", drive_.get_path(), damaged_part);
  ++state_.counters.damaged_page_count;
  std::ignore = co_await space_.wait_for_checkpoint();
}

}  // namespace twinblock::store
