#include "store/previous_hashes.h"

namespace twinblock::store {
namespace {

constexpr size_t kReadAheadSlotCount = 32;
// Hashing them delays the other requests of the shard.
constexpr size_t kSlotsPerBatch = 8;

bool has_equal_bytes(ByteSpan bytes) {
  return to_text(bytes.subspan(1)) == to_text(bytes.first(bytes.size() - 1));
}

}  // namespace

void PreviousHashReader::erase_outdated_hashes() {
  if (std::exchange(zone_generation_, zones_.get_write_zone_generation()) !=
      zones_.get_write_zone_generation())
    contents_.clear();
}

void PreviousHashReader::start_reads() {
  erase_outdated_hashes();
  if (!reads_.is_empty() || contents_.size() + kSlotsPerBatch > kReadAheadSlotCount) return;
  SectorList slots = zones_.list_write_slots(contents_.size() + kSlotsPerBatch);
  slots.erase(slots.begin(), slots.begin() + static_cast<ptrdiff_t>(contents_.size()));
  for (const Sector slot : slots) contents_.push_back({slot});
  if (!slots.empty()) reads_.spawn(read_slots(std::move(slots)));
}

// Only start_reads() adds to contents_, and not during this task. So a slot that is still listed after its
// read has not been written since the sync.
Task<> PreviousHashReader::read_slots(SectorList slots) {
  if (std::exchange(synced_zone_generation_, zone_generation_) != zone_generation_) {
    if (!(co_await drive_.sync()).is_ok()) co_return;
  }
  TaskScope tasks(environment_);
  for (std::span<const Sector> remaining(slots.data(), slots.size()); !remaining.empty();) {
    const size_t count = count_adjacent_slots(remaining);
    tasks.spawn(read_adjacent_slots(std::exchange(remaining, remaining.subspan(count)).first(count)));
  }
  co_await tasks.wait_for_all();
}

Task<> PreviousHashReader::read_adjacent_slots(std::span<const Sector> slots) {
  Buffer blocks(slots.size() * kBlockSize);
  if (!(co_await drive_.read_uncached(get_offset_bytes(slots.front()), blocks)).is_ok()) co_return;
  for (size_t index = 0; index < slots.size(); ++index) {
    const auto content = std::ranges::find(contents_, slots[index], &SlotContent::slot);
    if (content == contents_.end()) continue;
    const ByteSpan block = ByteSpan(blocks).subspan(index * kBlockSize, kBlockSize);
    content->is_read = true;
    content->hashes = compute_sector_hashes(block);
    for (size_t sector = 0; sector < kSectorsPerBlock; ++sector) {
      if (has_equal_bytes(block.subspan(sector * kSectorSize, kSectorSize)))
        content->uniform_sector_mask |= 1U << sector;
    }
  }
}

std::optional<SectorHashes> PreviousHashReader::take_hashes(Sector slot, ByteSpan data) {
  erase_outdated_hashes();
  if (contents_.empty()) return std::nullopt;
  SlotContent content = contents_.front();
  contents_.pop_front();
  TWINBLOCK_CHECK(content.slot == slot);
  if (!content.is_read) return std::nullopt;
  const SectorHashes new_hashes = compute_sector_hashes(data);
  for (size_t sector = 0; sector < kSectorsPerBlock; ++sector) {
    if (content.hashes[sector] == new_hashes[sector]) {
      content.hashes[sector] = 0;
    } else if (content.hashes[sector] == 0 || (content.uniform_sector_mask >> sector & 1U) != 0) {
      return std::nullopt;
    }
  }
  return content.hashes;
}

}  // namespace twinblock::store
