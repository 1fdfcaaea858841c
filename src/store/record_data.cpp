#include "store/record_data.h"

#include "store/block_hashes.h"

namespace twinblock::store {

Task<RecordData> read_record_data(Drive& drive, const Geometry& geometry, std::span<const LogEntry> entries) {
  RecordData data{list_data_extents(entries)};
  data.extents.resize(std::min<size_t>(data.extents.size(), kMaxSlotsPerZone));
  data.blocks.resize(data.extents.size() * kBlockSize);
  const std::vector<SectorHashes> previous_hashes = list_previous_hashes(entries);
  const auto is_changed = [](uint32_t previous, uint32_t current) {
    return previous == 0 || previous != current;
  };
  for (size_t index = 0; index < data.extents.size(); ++index) {
    const HashedEntry& extent = data.extents[index];
    const MutableByteSpan block = MutableByteSpan(data.blocks).subspan(index * kBlockSize, kBlockSize);
    bool is_intact = false;
    bool is_readable = false;
    for (uint32_t count = 0; count <= kMaxRereadCount && !is_intact && extent.is_valid(geometry); ++count) {
      const Status status = co_await drive.read_uncached(get_offset_bytes(extent.get_sector()), block);
      is_readable = status.is_ok();
      is_intact = is_readable && is_block_intact(block, extent);
    }
    if (!is_intact) set_slot(data.damaged_blocks, index);
    if (!is_intact && is_readable && index < previous_hashes.size())
      data.has_unwritten_sector |=
          !std::ranges::equal(previous_hashes[index], compute_sector_hashes(block), is_changed);
  }
  co_return data;
}

Task<Status> rewrite_intact_blocks(Drive& drive, const RecordData& data) {
  std::vector<DriveWrite> writes;
  for (size_t index = 0; index < data.extents.size(); ++index) {
    if (is_slot_set(data.damaged_blocks, index)) continue;
    writes.push_back({get_offset_bytes(data.extents[index].get_sector()),
                      ByteSpan(data.blocks).subspan(index * kBlockSize, kBlockSize)});
  }
  if (writes.empty()) co_return Status();
  TWINBLOCK_CO_RETURN_IF_ERROR(co_await drive.write(writes));
  co_return co_await drive.sync();
}

}  // namespace twinblock::store
