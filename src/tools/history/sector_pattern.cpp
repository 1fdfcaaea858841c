#include "tools/history/sector_pattern.h"

#include "base/check.h"
#include "base/ids.h"
#include "base/random.h"
#include "tools/history/history.h"

namespace twinblock::history {

void fill_sector(SectorAddress address, uint64_t write_id, MutableByteSpan sector) {
  TWINBLOCK_CHECK(sector.size() == kSectorSize);
  std::array<uint64_t, kSectorSize / sizeof(uint64_t)> words{};
  if (write_id != kZeroValue) {
    const uint64_t step = Random(write_id)() + Random(address.volume_id << 40 ^ address.sector_index)();
    for (size_t index = 0; index < words.size(); ++index) words[index] = write_id + index * step;
  }
  std::memcpy(sector.data(), words.data(), kSectorSize);
}

uint64_t identify_sector(SectorAddress address, ByteSpan sector) {
  TWINBLOCK_CHECK(sector.size() == kSectorSize);
  const auto write_id = load_object<uint64_t>(sector);
  std::array<std::byte, kSectorSize> expected{};
  fill_sector(address, write_id, expected);
  return std::memcmp(sector.data(), expected.data(), kSectorSize) == 0 ? write_id : kCorruptValue;
}

}  // namespace twinblock::history
